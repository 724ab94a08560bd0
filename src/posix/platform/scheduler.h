#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>

#include "base/time.h"

namespace rangefs::posix {

/// The kernel's name for an inode: 1 for the root, and otherwise a user-space address.
using NodeId = uint64_t;

/// The tasks of one queue run in order. A file's queue has its NodeId.
using QueueId = uint64_t;

/// For a task that examines a process's descriptors or mappings, which can wait for its execve.
[[nodiscard]] constexpr QueueId get_process_queue_id(pid_t process_id) {
  return uint64_t{1} << 60 | static_cast<uint32_t>(process_id);
}
/// For a task that accesses a process's memory, which can wait for a page of this mount.
[[nodiscard]] constexpr QueueId get_memory_queue_id(pid_t process_id) {
  return uint64_t{1} << 61 | static_cast<uint32_t>(process_id);
}
/// For a task that waits for a system call on a file. That call can need the file's own queue.
[[nodiscard]] constexpr QueueId get_barrier_queue_id(NodeId node_id) {
  return uint64_t{1} << 62 | node_id;
}
/// For a write-back that keeps a file's pages. A drop in the file's own queue can wait for a read.
[[nodiscard]] constexpr QueueId get_write_back_queue_id(NodeId node_id) {
  return uint64_t{1} << 63 | node_id;
}

/// For a drop of pages that must not wait for the earlier tasks of its file. `serial` selects one
/// of 2,048 such queues.
[[nodiscard]] constexpr QueueId get_bypass_queue_id(NodeId node_id, uint64_t serial) {
  return uint64_t{1} << 59 | (serial % 2048) << 48 | node_id;
}

/// The same for a task that sets the kernel's attributes, which can wait for a READ of pages.
[[nodiscard]] constexpr QueueId get_size_queue_id(NodeId node_id, uint64_t serial) {
  return uint64_t{1} << 60 | get_bypass_queue_id(node_id, serial);
}

/// The same for a task that reads the kernel's size. A READ of pages can wait for it, so it must
/// not share a queue with one that sets the size.
[[nodiscard]] constexpr QueueId get_size_query_queue_id(NodeId node_id, uint64_t serial) {
  return uint64_t{1} << 61 | get_bypass_queue_id(node_id, serial);
}

/// The clock, timers, and the threads for work that can block. Thread-safe.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// Runs `action` on the request loop, unless the mount stops first.
  virtual void call_after(Duration delay, std::function<void()> action) = 0;
  /// Runs `task` after the earlier ones of its queue. It never waits for a task of another queue.
  /// Then calls `callback`, on any thread, with its result, or with false if the mount is stopping.
  virtual void submit_task(QueueId queue_id, std::function<bool()> task,
                           std::function<void(bool)> callback) = 0;
};

}  // namespace rangefs::posix
