#pragma once

// The private operations that fetch records before a program reads them (docs/delegations.md).

#include <chrono>

#include "wire/range_types.h"

namespace rangefs::nfs {

/// The largest window of a scan.
inline constexpr uint64_t kMaxWindowSize = 512 << 10;

/// Grants the free bytes of `range`, up to the end of the file, as shared ranges.
struct WindowGetArgs {
  static constexpr Op kOp = Op::kWindowGet;
  Stateid open_stateid;
  uint64_t sequence = 0;  ///< As in range_types.h.
  ByteRange range;
  uint64_t record_size = 0;  ///< Of the record at the start of `range`, which the scan needs now.
  /// Recall other clients' exclusive ranges from all of `range`, not only from that record.
  bool recalls_all = false;
};

struct WindowGetResult {
  bool has_other_writer = false;  ///< Another client has the file open for writing.
  std::vector<Extent> extents;    ///< As in RangeGetResult.
};

/// The reply to a LOCK is cached, so it must fit the session's limit of 32 KiB.
inline constexpr uint32_t kMaxLeasedRecordSize = 16 << 10;
inline constexpr std::chrono::milliseconds kRecordLease{200};

/// Follows a LOCK, and reads bytes that it covers. The result is a std::string_view: all of them,
/// or none. Other clients' changes of those bytes wait for the unlock, for at most kRecordLease.
struct LeaseRecordArgs {
  static constexpr Op kOp = Op::kLeaseRecord;
  ByteRange range;
};

}  // namespace rangefs::nfs
