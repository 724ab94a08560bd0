#pragma once

// What deadlock detection needs from a core. Start these inside `ClientCore::execute`.

#include "client/locking/lock_operation.h"
#include "wire/process_types.h"

namespace rangefs::client {

/// A lock call that has not completed.
struct LockWait {
  Handle file;
  uint64_t serial = 0;  ///< Unique within the core.
  /// In a client that serves other processes, the one that made the call. Otherwise 0.
  uint32_t process_id = 0;
  /// Absent unless only a grant or a cancellation ends the call.
  std::optional<TimePoint> unbounded_start_time;
};

[[nodiscard]] std::vector<LockWait> list_lock_waits(CoreState& core);

/// True if the core has any work besides its lock calls.
[[nodiscard]] bool has_other_requests(const CoreState& core);

/// The processes whose locks conflict with `wait`, in order. Empty if the call has completed.
void list_blockers(CoreState& core, const LockWait& wait,
                   Callback<std::vector<nfs::ProcessName>> callback);

/// The result is the index of the request that must fail.
void report_waits(CoreState& core, nfs::ReportWaitsArgs report,
                  Callback<std::optional<uint32_t>> callback);

/// Fails `wait` with kDeadlock, unless it has completed.
void fail_deadlocked_wait(CoreState& core, const LockWait& wait);

}  // namespace rangefs::client
