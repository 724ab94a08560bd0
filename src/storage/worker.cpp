#include "storage/worker.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

#include "base/scheduling.h"
#include "base/thread_start.h"

namespace rangefs {

void Worker::start(const char* thread_name, Schedule schedule, std::function<bool()> run_step) {
  thread_ = std::jthread{[this, schedule, run_step = std::move(run_step)] {
    request_background_scheduling();  // A preempted event loop may hold the log's mutex.
    while (!is_stopping_) {
      is_woken_ = false;
      if (run_step()) continue;
      sleep_for(schedule.min_pause);
      std::unique_lock lock{mutex_};
      is_idle_ = true;
      condition_.wait_for(lock, schedule.max_pause, [&] { return is_woken_ || is_stopping_; });
      is_idle_ = false;
    }
  }};
  pthread_setname_np(thread_.native_handle(), thread_name);
}

void Worker::wake() {
  if (is_woken_.exchange(true)) return;
  const std::lock_guard lock{mutex_};
  if (is_idle_) condition_.notify_one();
}

void Worker::sleep_for(Duration duration) {
  if (duration <= Duration{}) return;
  std::unique_lock lock{mutex_};
  condition_.wait_for(lock, duration, [&] { return is_stopping_.load(); });
}

void Worker::set_urgent(bool is_urgent) {
  if (std::exchange(is_urgent_, is_urgent) == is_urgent) return;
  // On Linux, each thread has its own nice value.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) - (is_urgent ? 5 : 0));
}

void Worker::request_stop() {
  const std::lock_guard lock{mutex_};
  is_stopping_ = true;
  condition_.notify_one();
}

void Worker::stop() {
  request_stop();
  if (thread_.joinable()) thread_.join();
}

// Each thread starts the next one. That keeps the cost away from the callers of `queue_task`, and
// their CPU affinity away from the threads.
TaskQueue::TaskQueue(const char* thread_name, size_t max_thread_count)
    : thread_name_(thread_name), max_thread_count_(max_thread_count) {
  const std::lock_guard lock{mutex_};
  add_thread();
}

void TaskQueue::queue_task(std::function<void()> task) {
  std::unique_lock lock{mutex_};
  if (is_stopping_) return;
  tasks_.push_back(std::move(task));
  lock.unlock();
  condition_.notify_one();
}

void TaskQueue::add_thread() {
  if (threads_.size() == max_thread_count_) return;
  const auto run = [this] { run_thread(); };
  // At a limit of threads, the tasks share those that exist.
  std::jthread thread = threads_.empty() ? std::jthread{run} : try_start_thread(run);
  if (!thread.joinable()) return;
  ++idle_thread_count_;
  threads_.push_back(std::move(thread));
  pthread_setname_np(threads_.back().native_handle(), thread_name_);
}

bool TaskQueue::run_task() {
  std::unique_lock lock{mutex_};
  return run_task(lock);
}

bool TaskQueue::run_task(std::unique_lock<std::mutex>& lock) {
  if (tasks_.empty()) return false;
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  lock.unlock();
  std::exchange(task, nullptr)();
  lock.lock();
  return true;
}

void TaskQueue::run_thread() {
  std::unique_lock lock{mutex_};
  while (true) {
    condition_.wait(lock, [&] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return;
    if (--idle_thread_count_ == 0) add_thread();
    run_task(lock);
    ++idle_thread_count_;
  }
}

void TaskQueue::stop() {
  std::unique_lock lock{mutex_};
  is_stopping_ = true;
  const auto tasks = std::exchange(tasks_, {});
  auto threads = std::exchange(threads_, {});
  lock.unlock();
  condition_.notify_all();
  threads.clear();
}

}  // namespace rangefs
