#pragma once

// A history holds block addresses, which differ between replicas. It is therefore not copied, but
// rebuilt from another replica's rows and from the blocks in which consecutive versions differ.

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Asks for the versions of a file that named snapshots need and that end by `end_position`.
struct HistoryRequest {
  static constexpr uint32_t kMagic = 0x52464801;  // "RFH" and the version.

  uint32_t magic = kMagic;
  FileId file_id = 0;
  LogPosition end_position = 0;
  VersionKey previous_row_key;  ///< The response has the next few rows.
};

using HistorySource = std::function<IoResult<std::string>(std::string_view request)>;

/// Fails if the responder has not applied `request.end_position`. Locks the state.
IoResult<std::string> encode_history_response(AppliedState& state, const HistoryRequest& request);

/// Atomically replaces the history of a file with versions in memory. The blocks to which only an
/// unreadable history referred stay allocated. Locks the state. One call at a time.
IoResult<> rebuild_history(AppliedState& state, FileId file_id, const HistorySource& source);

}  // namespace rangefs
