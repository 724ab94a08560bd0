#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/time.h"
#include "storage/store.h"

namespace rangefs {

/// A position that only grows, and for which threads can wait. Thread-safe.
class alignas(64) PositionSignal {
 public:
  /// Takes no mutex unless a thread waits.
  void advance_position(LogPosition position) {
    LogPosition previous = position_;
    do {
      if (previous >= position) return;
    } while (!position_.compare_exchange_weak(previous, position));
    if (has_waiter_ && has_waiter_.exchange(false)) wake_waiters();
  }

  /// Returns once the position exceeds `position`, or earlier.
  void wait_beyond(LogPosition position, Duration timeout, const std::stop_token& stop_token) {
    if (position_ > position) return;
    const std::stop_callback on_stop(stop_token, [this] { wake_waiters(); });
    std::unique_lock lock{mutex_};
    condition_.wait_for(lock, timeout, [&] {
      has_waiter_ = true;
      return position_ > position || stop_token.stop_requested();
    });
  }

 private:
  void wake_waiters() {
    std::unique_lock{mutex_}.unlock();  // A waiter has either not checked yet, or is blocked.
    condition_.notify_all();
  }

  std::atomic<LogPosition> position_ = 0;
  std::atomic<bool> has_waiter_ = false;
  std::mutex mutex_;
  std::condition_variable condition_;
};

}  // namespace rangefs
