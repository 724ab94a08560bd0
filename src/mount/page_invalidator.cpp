#include "mount/page_invalidator.h"

namespace rangefs::mount {

void PageInvalidator::start_thread(fuse_session* session) {
  thread_ = std::thread(&PageInvalidator::run_thread, this, session);
}

void PageInvalidator::invalidate_pages(fuse_ino_t node_id, std::shared_ptr<MappedFile> file,
                                       std::function<void(bool)> callback) {
  add_task({node_id, std::move(callback), std::move(file)});
}

void PageInvalidator::invalidate_range(fuse_ino_t node_id, off_t offset, off_t size,
                                       std::function<void(bool)> callback) {
  add_task({node_id, std::move(callback), nullptr, offset, size});
}

void PageInvalidator::add_task(Task task) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    lock.unlock();
    return task.callback(false);
  }
  tasks_.push_back(std::move(task));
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

void PageInvalidator::run_thread(fuse_session* session) {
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
      const uint64_t generation = task.file ? task.file->begin_invalidation() : 0;
      is_invalidated =
          fuse_lowlevel_notify_inval_inode(session, task.node_id, task.offset, task.size) == 0;
      if (is_invalidated && task.file) task.file->finish_invalidation(generation);
      lock.lock();
      is_invalidating_ = false;
    }
    lock.unlock();
    task.callback(is_invalidated);
  }
}

}  // namespace rangefs::mount
