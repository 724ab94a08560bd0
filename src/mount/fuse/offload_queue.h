#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

namespace rangefs::mount {

/// Takes work that needs no order from the request loop to its helper threads, and the continuation
/// back. It wakes no thread: the helpers poll during a backlog, and the loop runs what they leave.
class OffloadQueue {
 public:
  using Continuation = std::function<void()>;
  /// Returns what the loop runs next.
  using Task = std::function<Continuation()>;

  /// For any thread. Returns false if no task is queued.
  bool run_next_task();

  /// The rest is for the request loop.
  void submit_task(Task task);
  /// Of the tasks that have ended. Returns false if there is none.
  bool run_continuations();
  /// The loop must not block while this holds.
  [[nodiscard]] bool has_pending_task() const { return pending_count_ > 0; }

 private:
  static constexpr size_t kCacheLineSize = 64;

  size_t pending_count_ = 0;  // From `submit_task` to the continuation.

  alignas(kCacheLineSize) std::mutex mutex_;
  std::deque<Task> tasks_;  // At most one for each blocked caller.
  std::vector<Continuation> continuations_;
  std::atomic<bool> has_tasks_ = false;  // May be read without the mutex.
};

}  // namespace rangefs::mount
