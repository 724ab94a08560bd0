#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "mount/fuse/completion_group.h"
#include "mount/inodes/inode_table.h"

namespace rangefs::mount {

/// Makes the kernel write back and drop the cached pages of a file. That waits for requests to this
/// mount, and so for other clients, so it runs on threads of its own. Thread-safe.
class PageInvalidator {
 public:
  ~PageInvalidator() { join_threads(); }

  /// Call before `run_task`.
  void set_session(fuse_session* session) { session_ = session; }
  /// Runs `task` after the earlier ones with the same `queue_id`, which is a file's node ID or from
  /// `get_queue_id`. Then calls `callback`, on any thread, with its result, or with false after
  /// `request_stop`.
  void run_task(uint64_t queue_id, std::function<bool()> task, std::function<void(bool)> callback);
  /// For a task that examines a process. Those rarely wait, so they share a few queues.
  [[nodiscard]] static uint64_t get_queue_id(pid_t thread_id) { return thread_id % 3; }
  /// For a task that accesses a process's memory, which can wait for a page of this mount.
  [[nodiscard]] static uint64_t get_memory_queue_id(pid_t process_id) {
    return kSharedQueueCount + process_id % kSharedQueueCount;
  }
  /// For a task that waits for a system call on a file. That call can need the file's own queue.
  [[nodiscard]] static uint64_t get_barrier_queue_id(fuse_ino_t node_id) {
    return node_id | kBarrierQueueFlag;
  }
  /// Writes back and drops the pages of `inode`, which has been mapped. Keeps `completion`, which
  /// may be null, until then.
  void drop_pages(Inode& inode, const std::shared_ptr<CompletionGroup>& completion);
  /// For tasks. They return true when the pages are gone.
  bool invalidate_pages(fuse_ino_t node_id, MappedFile& file);
  bool invalidate_range(fuse_ino_t node_id, off_t offset, off_t size);
  /// Returns whether an invalidation is running. Requests must be answered until `join_threads` has
  /// returned.
  bool request_stop();
  void join_threads();

 private:
  struct Task {
    std::function<bool()> function;
    std::function<void(bool)> callback;
  };

  /// Each barrier queue adds one, because its call can wait for a stopped client.
  static constexpr size_t kMaxThreadCount = 64;
  static constexpr uint64_t kBarrierQueueFlag = uint64_t{1} << 62;
  /// Of each kind. A prime, which leaves threads for the files' queues.
  static constexpr uint64_t kSharedQueueCount = 19;

  void run_thread();

  fuse_session* session_ = nullptr;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  absl::flat_hash_map<uint64_t, std::deque<Task>> queues_;  // Each is ready, or has a running task.
  std::deque<uint64_t> ready_queue_ids_;
  size_t barrier_queue_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace rangefs::mount
