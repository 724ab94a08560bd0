#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "mount/mapped_file.h"

namespace rangefs::mount {

/// Makes the kernel write back and drop the cached pages of a file. That waits for requests to this
/// mount, so it runs on a thread of its own. Thread-safe.
class PageInvalidator {
 public:
  ~PageInvalidator() { join_thread(); }

  /// Call before `run_task`.
  void start_thread(fuse_session* session);
  /// Runs `task` on the thread. Then calls `callback`, on any thread, with its result, or with
  /// false after `request_stop`.
  void run_task(std::function<bool()> task, std::function<void(bool)> callback);
  /// These two are for tasks. They return true when the pages are gone.
  bool invalidate_pages(fuse_ino_t node_id, MappedFile& file);
  bool invalidate_range(fuse_ino_t node_id, off_t offset, off_t size);
  /// Returns whether an invalidation is running. Requests must be answered until `join_thread` has
  /// returned.
  bool request_stop();
  void join_thread();

 private:
  struct Task {
    std::function<bool()> function;
    std::function<void(bool)> callback;
  };

  void run_thread();

  fuse_session* session_ = nullptr;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Task> tasks_;
  bool is_invalidating_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace rangefs::mount
