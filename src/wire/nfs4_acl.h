#pragma once

// The `acl` attribute (RFC 8881 section 6), as a view of a file's POSIX ACLs. docs/acls.md states
// the mapping.

#include "base/acl.h"
#include "wire/attributes.h"

namespace rangefs::nfs {

/// For `aclsupport`: ALLOW and DENY entries.
inline constexpr uint32_t kSupportedAceTypes = 3;

struct PosixAcls {
  Acl access_acl;
  Acl default_acl;
  bool operator==(const PosixAcls&) const = default;
};

/// `acls.access_acl` must be set, if only to `make_mode_acl`.
[[nodiscard]] std::vector<Ace> convert_to_aces(const PosixAcls& acls, bool is_directory);

/// Grants no user more than `aces` do. Fails with kBadOwner for a principal that is not numeric,
/// with kAttrNotSupp for an entry that POSIX cannot express, and with kInval above the size limit.
[[nodiscard]] tl::expected<PosixAcls, Status> convert_from_aces(std::span<const Ace> aces,
                                                                uint32_t owner_uid);

}  // namespace rangefs::nfs
