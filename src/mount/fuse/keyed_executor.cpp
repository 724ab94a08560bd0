#include "mount/fuse/keyed_executor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <system_error>
#include <utility>

namespace rangefs::mount {

KeyedExecutor::KeyedExecutor(Duration idle_timeout) : idle_timeout_(idle_timeout) {
  const std::lock_guard lock(mutex_);
  start_thread();
}

void KeyedExecutor::submit_task(QueueId queue_id, std::function<bool()> task,
                                std::function<void(bool)> callback) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    lock.unlock();
    return callback(false);
  }
  const auto [queue, is_new] = queues_.try_emplace(queue_id);
  queue->second.push_back({std::move(task), std::move(callback)});
  if (is_new) ready_queue_ids_.push_back(queue_id);
  if (threads_.size() < queues_.size()) start_thread();
  if (is_new) queue_ready_.notify_one();
}

void KeyedExecutor::start_thread() {
  const auto position = threads_.emplace(threads_.end());
  try {
    *position = std::thread(&KeyedExecutor::run_thread, this, position);
  } catch (const std::system_error& error) {
    threads_.erase(position);
    if (threads_.empty()) throw;
    spdlog::warn("cannot add to thread_count={}, so a task waits for others: {}", threads_.size(),
                 error.what());
  }
}

bool KeyedExecutor::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  queue_ready_.notify_all();
  return !queues_.empty();
}

void KeyedExecutor::join_threads() {
  request_stop();
  std::unique_lock lock(mutex_);
  thread_ended_.wait(lock, [this] { return threads_.empty(); });
  std::thread last_thread = std::move(ended_thread_);
  lock.unlock();
  if (last_thread.joinable()) last_thread.join();
}

size_t KeyedExecutor::get_thread_count() {
  const std::lock_guard lock(mutex_);
  return threads_.size();
}

void KeyedExecutor::run_thread(ThreadList::iterator position) {
  pthread_setname_np(pthread_self(), "rangefs-task");
  std::unique_lock lock(mutex_);
  while (true) {
    queue_ready_.wait_for(lock, idle_timeout_,
                          [this] { return is_stopping_ || !ready_queue_ids_.empty(); });
    if (ready_queue_ids_.empty()) {
      if (is_stopping_ || threads_.size() > 1) break;
      // The last thread stays, because a limit on threads could prevent its replacement.
      queue_ready_.wait(lock);
      continue;
    }
    const QueueId queue_id = ready_queue_ids_.front();
    ready_queue_ids_.pop_front();
    {
      const Task task = std::move(queues_.at(queue_id).front());
      const bool is_stopping = is_stopping_;
      lock.unlock();
      task.callback(!is_stopping && task.function());
    }
    lock.lock();
    std::deque<Task>& queue = queues_.at(queue_id);
    queue.pop_front();
    queue.empty() ? static_cast<void>(queues_.erase(queue_id))
                  : ready_queue_ids_.push_back(queue_id);
  }
  std::thread previous_thread = std::exchange(ended_thread_, std::move(*position));
  threads_.erase(position);
  thread_ended_.notify_all();
  lock.unlock();
  if (previous_thread.joinable()) previous_thread.join();
}

}  // namespace rangefs::mount
