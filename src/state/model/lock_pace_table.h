#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "base/time.h"

namespace rangefs {

/// Tells which processes lock in a closed loop, in which any wait lowers their throughput. It
/// measures their own pauses, so the answer does not depend on the speed of the disk. Processes
/// can share an entry, so the answer is only a hint. Thread-safe.
class LockPaceTable {
 public:
  /// A process is in a closed loop after this many requests without a pause.
  static constexpr uint64_t kMinRequestCount = 16;
  static constexpr Duration kMinPauseAfterUnlock = std::chrono::milliseconds{5};
  /// Includes the wait for the reply.
  static constexpr Duration kMinPauseAfterLock = std::chrono::milliseconds{100};

  /// Returns whether the process of `owner` is in a closed loop.
  bool record_lock(uint64_t client_serial, std::string_view owner, TimePoint now);
  void record_unlock(uint64_t client_serial, std::string_view owner, TimePoint now);

 private:
  std::atomic<uint64_t>& get_entry(uint64_t client_serial, std::string_view owner);

  /// The microsecond at which a pause begins to count, and in the low byte the request count.
  std::array<std::atomic<uint64_t>, 32768> entries_{};
};

}  // namespace rangefs
