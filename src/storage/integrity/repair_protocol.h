#pragma once

// What replicas exchange to repair a file. Each side's AppliedState may be at any position.

#include "storage/apply/applied_state.h"

namespace rangefs {

struct RepairRequest {
  static constexpr uint32_t kMagic = 0x52465201;  // "RFR" and the version.

  uint32_t magic = kMagic;
  FileId file_id = 0;
  LogPosition position = kCurrentPosition;
  BlockRange range;
  LogPosition change = 0;  ///< The requester's blocks have not changed after it.
};

/// Verified blocks of the responder's version that is closest to the request's. Locks the state.
IoResult<std::string> encode_repair_response(AppliedState& state, const RepairRequest& request);

/// Rewrites the stored blocks whose checksum a block of `response` has. A block without a known
/// checksum is replaced only if the two logs prove that both sides have the same version of it.
/// Returns the index up to which the response reaches. Locks the state.
IoResult<uint64_t> apply_repair_response(AppliedState& state, const RepairRequest& request,
                                         std::string_view response);

}  // namespace rangefs
