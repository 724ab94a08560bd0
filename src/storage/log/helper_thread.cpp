#include "storage/log/helper_thread.h"

#include <pthread.h>

#include <utility>

#include "base/scheduling.h"

namespace rangefs {
namespace {

/// About how long the thread takes to wake up and to report a completion.
constexpr std::chrono::microseconds kWakeUpDuration{50};

}  // namespace

void HelperThread::start_thread(const char* name) {
  thread_ = std::jthread{[this](const std::stop_token& stop_token) { run_tasks(stop_token); }};
  pthread_setname_np(thread_.native_handle(), name);
}

void HelperThread::run_concurrently(Task first, Task second) {
  std::unique_lock lock{mutex_};
  pending_task_ = &second;
  lock.unlock();
  if (mean_task_duration_ >= kWakeUpDuration) task_condition_.notify_one();
  const TimePoint start_time = BootClock::now();
  first();
  // The limit keeps one preemption from deciding for the next calls.
  const Duration duration = std::min<Duration>(BootClock::now() - start_time, 2 * kWakeUpDuration);
  mean_task_duration_ += (duration - mean_task_duration_) / 8;
  lock.lock();
  const bool is_pending = std::exchange(pending_task_, nullptr) != nullptr;
  completion_condition_.wait(lock, [this] { return !is_running_task_; });
  lock.unlock();
  if (is_pending) second();
}

void HelperThread::run_tasks(const std::stop_token& stop_token) {
  request_short_time_slice();
  const std::stop_callback on_stop{stop_token, [this] {
                                     const std::lock_guard lock{mutex_};
                                     task_condition_.notify_one();
                                   }};
  std::unique_lock lock{mutex_};
  while (true) {
    task_condition_.wait(lock,
                         [&] { return pending_task_ != nullptr || stop_token.stop_requested(); });
    if (pending_task_ == nullptr) return;
    const Task task = *std::exchange(pending_task_, nullptr);
    is_running_task_ = true;
    lock.unlock();
    task();
    lock.lock();
    is_running_task_ = false;
    lock.unlock();
    completion_condition_.notify_one();
    lock.lock();
  }
}

}  // namespace rangefs
