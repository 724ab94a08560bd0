#pragma once

// Conversion between stored metadata and NFS attributes.

#include "state/mutation/attribute_mutation.h"

namespace rangefs {

/// The attributes of `file` that are both in `mask` and readable.
nfs::Attributes get_attributes(const Compound& compound, const FileMetadata& file,
                               const nfs::Bitmap& mask);

/// Fails with kInval if `mask` names a write-only attribute.
Status check_readable(const nfs::Bitmap& mask);

/// Whether `mask` asks a referral only for what it has (RFC 8881 section 11.4.1).
bool is_referral_request(const nfs::Bitmap& mask);

NfsResult<RequestedUpdate> decode_update(const StoreReader& store,
                                         const nfs::EncodedAttributes& encoded, uint32_t owner_uid);

}  // namespace rangefs
