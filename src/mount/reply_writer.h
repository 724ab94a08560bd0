#pragma once

#include <sys/uio.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace rangefs::mount {

/// Writes replies to /dev/fuse. Each write wakes a process, which costs as much as the rest of the
/// request, and is the only part that need not keep the kernel's order. So the request loop writes
/// its replies itself until it has a backlog, and then passes them to helper threads. Replies may
/// therefore be reordered. Thread-safe.
class ReplyWriter {
 public:
  explicit ReplyWriter(int descriptor);
  /// Writes the queued replies.
  ~ReplyWriter();

  /// As writev. A queued reply counts as written.
  ssize_t write_reply(std::span<const iovec> parts);
  /// These enclose each iteration of the request loop. Only the replies that its thread writes
  /// between them can be queued.
  void begin_batch();
  void end_batch();
  /// For an idle request loop, because a helper may be waiting for a CPU. Returns false if no reply
  /// is queued.
  bool write_next_reply();
  [[nodiscard]] bool has_active_helper() const { return active_helper_count_ > 0; }

 private:
  /// Passes `batch_` to the helpers. Returns false if it is not worth waking one.
  bool submit_batch();
  void write_queued_reply(const std::string& reply) const;
  bool write_next_reply(std::unique_lock<std::mutex>& lock);
  void run_helper();

  int descriptor_;
  // For the request loop only.
  size_t batch_reply_count_ = 0;
  std::vector<std::string> batch_;

  std::mutex mutex_;
  std::condition_variable reply_queued_;
  std::deque<std::string> replies_;              // At most one for each blocked caller.
  std::atomic<size_t> active_helper_count_ = 0;  // May be read without the mutex.
  size_t wakeup_count_ = 0;  // Helpers that are counted as active but have not run yet.
  bool is_stopping_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace rangefs::mount
