#pragma once

// What replicas exchange to repair a file. Each side's AppliedState may be at any position.

#include "storage/apply/applied_state.h"

namespace rangefs {

struct RepairRequest {
  static constexpr uint32_t kMagic = 0x52465201;  // "RFR" and the version.
  /// The responder refuses unless it has a snapshot at `position`.
  static constexpr uint32_t kSnapshotMagic = 0x52465202;

  uint32_t magic = kMagic;
  FileId file_id = 0;
  LogPosition position = kCurrentPosition;
  BlockRange range;
  LogPosition change = 0;  ///< The requester's blocks have not changed after it.
};

/// One block, or a hole of any length.
struct RepairRun {
  BlockRange range;
  LogPosition change = 0;
  std::string data;  ///< Empty for a hole.
};

struct RepairResponse {
  bool has_seen_change = false;  ///< Whether the responder has applied the request's `change`.
  uint64_t next_index = 0;
  std::vector<RepairRun> runs;  ///< Ascending.
};

/// Verified blocks of the responder's version that is closest to the request's. Locks the state.
IoResult<std::string> encode_repair_response(AppliedState& state, const RepairRequest& request);

/// Fails unless `bytes` are a well-formed response to `request`.
IoResult<RepairResponse> decode_repair_response(const RepairRequest& request,
                                                std::string_view bytes);

/// Rewrites the stored blocks whose checksum a block of `response` has. A block without a known
/// checksum is replaced only if the two logs prove that both sides have the same version of it.
/// Returns the index up to which the response reaches. Locks the state.
IoResult<uint64_t> apply_repair_response(AppliedState& state, const RepairRequest& request,
                                         const RepairResponse& response);

}  // namespace rangefs
