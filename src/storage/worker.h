#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "base/time.h"
#include "storage/diag.h"

namespace rangefs {

/// A thread that repeats one step of background work. Thread-safe.
class Worker {
 public:
  struct Schedule {
    /// Slept after a step that found nothing to do. Wake-ups meanwhile cost no system call.
    Duration min_pause{};
    /// After this long without a wake-up, the step runs anyway.
    Duration max_pause = std::chrono::seconds{1};
  };

  ~Worker() { stop(); }

  /// `run_step` returns whether to run again at once.
  void start(const char* thread_name, Schedule schedule, std::function<bool()> run_step);
  /// Makes the step run again, after `min_pause`.
  void wake();
  /// For a step: sleeps for `duration`, or until `request_stop`.
  void sleep_for(Duration duration);
  /// For a step: gives the thread three times the usual share of a busy CPU, or the usual one.
  /// Does nothing without the privilege to lower its nice value.
  void set_urgent(bool is_urgent);
  void request_stop();
  /// Waits for the current step. Not from a step.
  void stop();

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<bool> is_woken_ = false;
  std::atomic<bool> is_stopping_ = false;
  bool is_idle_ = false;
  bool is_urgent_ = false;
  std::jthread thread_;
};

/// Runs tasks that wait for the disk, on threads that it starts on demand. Thread-safe.
class TaskQueue {
 public:
  /// With 0 threads, the caller runs the tasks with `run_task`.
  TaskQueue(const char* thread_name, size_t max_thread_count);
  ~TaskQueue() { stop(); }

  void queue_task(std::function<void()> task);
  /// Returns false if there is none.
  bool run_task();
  /// Waits for the running tasks, and destroys the others and all later ones.
  void stop();

 private:
  bool run_task(std::unique_lock<std::mutex>& lock);
  void add_thread();
  void run_thread();

  const char* const thread_name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace rangefs
