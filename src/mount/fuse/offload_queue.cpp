#include "mount/fuse/offload_queue.h"

#include <utility>

namespace rangefs::mount {

bool OffloadQueue::run_next_task() {
  if (!has_tasks_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(mutex_);
  if (tasks_.empty()) return false;
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  has_tasks_.store(!tasks_.empty(), std::memory_order_relaxed);
  lock.unlock();
  Continuation continuation = std::exchange(task, nullptr)();
  lock.lock();
  continuations_.push_back(std::move(continuation));
  return true;
}

void OffloadQueue::submit_task(Task task) {
  ++pending_count_;
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  has_tasks_.store(true, std::memory_order_relaxed);
}

bool OffloadQueue::run_continuations() {
  if (!has_pending_task()) return false;
  std::unique_lock lock(mutex_);
  const std::vector<Continuation> continuations = std::exchange(continuations_, {});
  lock.unlock();
  pending_count_ -= continuations.size();
  for (const Continuation& continuation : continuations) continuation();
  return !continuations.empty();
}

}  // namespace rangefs::mount
