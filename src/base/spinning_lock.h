#pragma once

#include <boost/smart_ptr/detail/sp_thread_pause.hpp>
#include <mutex>

#include "base/time.h"

namespace rangefs {

/// For a mutex that is held for a few microseconds. A thread that sleeps costs its waker ten or
/// more, and can lose its CPU for milliseconds.
inline void lock_with_spinning(std::unique_lock<std::mutex>& guard) {
  constexpr std::chrono::microseconds kMaxSpinDuration{50};
  if (guard.try_lock()) return;
  const TimePoint deadline = BootClock::now() + kMaxSpinDuration;
  while (BootClock::now() < deadline) {
    for (int count = 0; count < 8; ++count) boost::detail::sp_thread_pause();
    if (guard.try_lock()) return;
  }
  guard.lock();
}

/// A mutex that is always taken with `lock_with_spinning`.
class SpinningMutex {
 public:
  void lock() {
    std::unique_lock guard{mutex_, std::defer_lock};
    lock_with_spinning(guard);
    guard.release();
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

}  // namespace rangefs
