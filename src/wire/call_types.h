#pragma once

// The private operations for call records, resends, cancellation and the age of a call
// (docs/protocol.md).

#include "wire/file_types.h"

namespace rangefs::nfs {

/// The server keeps a call record for at least this long.
inline constexpr int64_t kCallRecordLifetimeSeconds = 15 * 24 * 3600;

/// Makes the compound's mutation store `serial` atomically, as the record of the client's owner and
/// the compound's slot.
struct TagCallArgs {
  static constexpr Op kOp = Op::kTagCall;
  uint64_t serial = 0;
};

/// Asks whether a tagged call of an earlier session took effect.
struct FindCallArgs {
  static constexpr Op kOp = Op::kFindCall;
  uint32_t slot_id = 0;
  uint64_t serial = 0;
};

struct FindCallResult {
  bool is_found = false;
  uint64_t append_offset = 0;
  std::string_view created_filehandle;
};

/// Makes a compound of the same session stop waiting for other clients. Does nothing if that
/// compound has finished.
struct CancelCallArgs {
  static constexpr Op kOp = Op::kCancelCall;
  uint32_t slot_id = 0;
  uint32_t sequence_id = 0;
};

/// Says how long the application's call has waited before this compound. That time counts toward
/// the bound on its wait for recalls.
struct SetCallAgeArgs {
  static constexpr Op kOp = Op::kSetCallAge;
  uint32_t age_ms = 0;
};

/// Writes all of `data` at the end of the file.
struct AppendArgs {
  static constexpr Op kOp = Op::kAppend;
  Stateid stateid;
  Stability stability = Stability::kFileSync;
  std::string_view data;
};

struct AppendResult {
  uint64_t offset = 0;
  WriteResult write;
};

/// Precedes the WRITEs that repeat unstable writes after a restart, with the current file's
/// attributes after the last of those. Fails with NFS4ERR_SAME if they have survived. Otherwise the
/// compound's WRITEs restore these times. Valid only before RECLAIM_COMPLETE.
struct BeginResendArgs {
  static constexpr Op kOp = Op::kBeginResend;
  uint64_t change = 0;
  Time modify_time;
  Time change_time;
};

}  // namespace rangefs::nfs
