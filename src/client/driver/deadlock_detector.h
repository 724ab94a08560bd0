#pragma once

// Deadlock detection for all clients of this process. See
// journal/design/client/deadlock-detection.md.
//
// While a lock call without a timeout has waited for long, a thread examines the process that made
// it. If all threads of that process wait, it asks each server who holds the locks, and reports the
// answers to the client's first group, which finds the cycles. All functions are thread-safe.

#include <cstdint>
#include <functional>
#include <memory>

namespace rangefs::client {

class Driver;

/// The `secret` of REGISTER_PROCESS. A forked child has its own.
[[nodiscard]] uint64_t get_process_secret();

void register_for_deadlock_detection(const std::shared_ptr<Driver>& driver);

/// For a client that serves other processes. `check(process_id)` says whether another process can
/// release a lock of that one, which is then in no deadlock. It runs on the detector's thread.
void set_shared_lock_check(std::function<bool(uint32_t)> check);

/// Starts the thread, unless it runs. It ends when no such call is left.
void start_deadlock_detection();

/// While this exists, the calling thread counts as waiting for a call of the library, although it
/// wakes up now and then.
class WaitingThreadScope {
 public:
  WaitingThreadScope();
  ~WaitingThreadScope();
  WaitingThreadScope(const WaitingThreadScope&) = delete;
  WaitingThreadScope& operator=(const WaitingThreadScope&) = delete;
};

}  // namespace rangefs::client
