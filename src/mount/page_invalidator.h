#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "mount/mapped_file.h"

namespace rangefs::mount {

/// Makes the kernel write back and drop the cached pages of a file. That waits for requests to this
/// mount, so it runs on a thread of its own. Thread-safe.
class PageInvalidator {
 public:
  ~PageInvalidator() { join_thread(); }

  /// Call before `invalidate_pages`.
  void start_thread(fuse_session* session);
  /// Calls `callback`, on any thread, with true when the pages are gone, or with false after
  /// `request_stop`.
  void invalidate_pages(fuse_ino_t node_id, std::shared_ptr<MappedFile> file,
                        std::function<void(bool)> callback);
  /// The same for the pages of `size` bytes at `offset`.
  void invalidate_range(fuse_ino_t node_id, off_t offset, off_t size,
                        std::function<void(bool)> callback);
  /// Returns whether an invalidation is running. Requests must be answered until `join_thread` has
  /// returned.
  bool request_stop();
  void join_thread();

 private:
  struct Task {
    fuse_ino_t node_id = 0;
    std::function<void(bool)> callback;
    std::shared_ptr<MappedFile> file;  ///< Null for a range.
    off_t offset = 0;
    off_t size = 0;  ///< 0 means the whole file.
  };

  void add_task(Task task);
  void run_thread(fuse_session* session);

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Task> tasks_;
  bool is_invalidating_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace rangefs::mount
