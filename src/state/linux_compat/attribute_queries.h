#pragma once

// CB_GETATTR (RFC 8881 section 10.4.3): the holder of a delegation may have unsent writes.

#include <span>

#include "state/model/compound.h"

namespace rangefs {

/// The callbacks that one operation waits for.
struct AttributeQuery {
  std::weak_ptr<Compound> compound;
  std::atomic<int> unanswered_count = 0;
};

/// If `mask` depends on file data, asks the other clients that hold delegations of `files` and
/// updates `files` with their answers. Returns kOk or kSuspended. A holder that does not answer
/// within the park timeout is left out, as if it had cached its writes without a delegation.
/// No mutex may be held.
Status query_delegation_holders(Compound& compound, const nfs::Bitmap& mask,
                                std::span<FileMetadata> files);

}  // namespace rangefs
