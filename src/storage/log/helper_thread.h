#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace rangefs {

/// Lets one caller at a time wait for two blocking calls at once.
class HelperThread {
 public:
  using Task = absl::FunctionRef<void()>;

  /// Until this call, `run_concurrently` runs both tasks in the caller's thread.
  void start_thread(const char* name);
  /// Returns when both have run. The caller also runs `second` if the thread has not begun it by
  /// the end of `first`, so a busy machine adds no wait for the scheduler. The thread is not woken
  /// while the tasks take less time than that would.
  void run_concurrently(Task first, Task second);

 private:
  void run_tasks(const std::stop_token& stop_token);

  Duration mean_task_duration_{};  ///< Used by the caller.
  std::mutex mutex_;
  std::condition_variable task_condition_;
  std::condition_variable completion_condition_;
  const Task* pending_task_ = nullptr;
  bool is_running_task_ = false;
  std::jthread thread_;
};

}  // namespace rangefs
