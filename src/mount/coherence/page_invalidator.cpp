#include "mount/coherence/page_invalidator.h"

namespace rangefs::mount {

void PageInvalidator::drop_pages(Inode& inode, const std::shared_ptr<CompletionGroup>& completion) {
  run_task(
      inode.node_id,
      [this, file = inode.shared_from_this()] {
        return invalidate_pages(file->node_id, *file->mapped_file);
      },
      [completion](bool is_dropped) {
        if (completion && !is_dropped) completion->record_error(EIO);
      });
}

bool PageInvalidator::invalidate_pages(fuse_ino_t node_id, MappedFile& file) {
  const uint64_t generation = file.begin_invalidation();
  if (!invalidate_range(node_id, 0, /*size=*/0)) return false;
  file.finish_invalidation(generation);
  return true;
}

bool PageInvalidator::invalidate_range(fuse_ino_t node_id, off_t offset, off_t size) {
  const int result = fuse_lowlevel_notify_inval_inode(session_, node_id, offset, size);
  return result == 0 || result == -ENOENT;
}

void PageInvalidator::run_task(uint64_t queue_id, std::function<bool()> task,
                               std::function<void(bool)> callback) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    lock.unlock();
    return callback(false);
  }
  const auto [queue, is_new] = queues_.try_emplace(queue_id);
  queue->second.push_back({std::move(task), std::move(callback)});
  if (!is_new) return;
  ready_queue_ids_.push_back(queue_id);
  if ((queue_id & kBarrierQueueFlag) != 0) ++barrier_queue_count_;
  if (threads_.size() < std::min(queues_.size(), kMaxThreadCount + barrier_queue_count_)) {
    threads_.emplace_back(&PageInvalidator::run_thread, this);
  }
  state_changed_.notify_one();
}

bool PageInvalidator::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
  return !queues_.empty();
}

void PageInvalidator::join_threads() {
  request_stop();
  threads_.clear();
}

void PageInvalidator::run_thread() {
  pthread_setname_np(pthread_self(), "rangefs-pages");
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || !ready_queue_ids_.empty(); });
    if (ready_queue_ids_.empty()) return;
    const uint64_t queue_id = ready_queue_ids_.front();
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
    if (queue.empty() && (queue_id & kBarrierQueueFlag) != 0) --barrier_queue_count_;
    queue.empty() ? static_cast<void>(queues_.erase(queue_id))
                  : ready_queue_ids_.push_back(queue_id);
  }
}

}  // namespace rangefs::mount
