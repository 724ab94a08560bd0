#pragma once

#include <sys/uio.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace rangefs::mount {

/// Writes replies to /dev/fuse. Each write wakes a process, which costs more than the rest of the
/// request, so a thread with a backlog passes its replies to helper threads. Replies may therefore
/// be reordered. See journal/mount-dispatch.md. Thread-safe.
class ReplyWriter {
 public:
  explicit ReplyWriter(int descriptor);
  /// Writes the queued replies.
  ~ReplyWriter();

  /// As writev. A queued reply counts as written.
  ssize_t write_reply(std::span<const iovec> parts);

 private:
  void enqueue_reply(std::string reply);
  void run_helper();

  int descriptor_;
  std::mutex mutex_;
  std::condition_variable reply_queued_;
  std::deque<std::string> replies_;  // At most one for each blocked caller.
  size_t active_helper_count_ = 0;
  size_t wakeup_count_ = 0;  // Helpers that are counted as active but have not run yet.
  bool is_stopping_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace rangefs::mount
