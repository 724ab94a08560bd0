#include "mount/page_invalidator.h"

namespace rangefs::mount {

void PageInvalidator::start_thread(fuse_session* session) {
  session_ = session;
  thread_ = std::thread(&PageInvalidator::run_thread, this);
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

void PageInvalidator::run_task(std::function<bool()> task, std::function<void(bool)> callback) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    lock.unlock();
    return callback(false);
  }
  tasks_.push_back({std::move(task), std::move(callback)});
  state_changed_.notify_one();
}

bool PageInvalidator::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_one();
  return is_invalidating_;
}

void PageInvalidator::join_thread() {
  request_stop();
  if (thread_.joinable()) thread_.join();
}

void PageInvalidator::run_thread() {
  while (true) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    bool is_invalidated = false;
    if (!is_stopping_) {
      is_invalidating_ = true;
      lock.unlock();
      is_invalidated = task.function();
      lock.lock();
      is_invalidating_ = false;
    }
    lock.unlock();
    task.callback(is_invalidated);
  }
}

}  // namespace rangefs::mount
