#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "mount/process/posix_names.h"
#include "posix/platform/scheduler.h"

namespace rangefs::mount {

/// Runs the tasks that can wait for requests to this mount, and so for a stopped client. Each queue
/// that has a task has a thread, so that no number of blocked tasks delays another queue. A queue
/// belongs to an open file or a calling process, which bounds the threads. Thread-safe.
class KeyedExecutor {
 public:
  /// Starts the first thread, or throws, so that tasks run even if no other can be started.
  explicit KeyedExecutor(Duration idle_timeout = std::chrono::seconds{2});
  ~KeyedExecutor() { join_threads(); }

  /// See `Scheduler::submit_task`.
  void submit_task(QueueId queue_id, std::function<bool()> task,
                   std::function<void(bool)> callback);

  /// Later tasks do not run. Returns whether one is running. Requests must be answered until
  /// `join_threads` has returned.
  bool request_stop();
  void join_threads();

  [[nodiscard]] size_t get_thread_count();

 private:
  struct Task {
    std::function<bool()> function;
    std::function<void(bool)> callback;
  };
  using ThreadList = std::list<std::thread>;

  /// Requires `mutex_`.
  void start_thread();
  void run_thread(ThreadList::iterator position);

  const Duration idle_timeout_;  // A thread without a task ends after it.
  std::mutex mutex_;
  std::condition_variable queue_ready_;
  std::condition_variable thread_ended_;
  absl::flat_hash_map<QueueId, std::deque<Task>> queues_;  // Each is ready, or has a running task.
  std::deque<QueueId> ready_queue_ids_;
  bool is_stopping_ = false;
  ThreadList threads_;
  std::thread ended_thread_;  // The next one to end joins it.
};

}  // namespace rangefs::mount
