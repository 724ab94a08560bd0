#pragma once

#include <sys/uio.h>

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "mount/fuse/colocated_writer.h"
#include "mount/fuse/poll_policy.h"

namespace rangefs::mount {

/// Writes replies to /dev/fuse. Each write wakes a process, which can cost more than the rest of
/// the request, and is the only part that need not keep the kernel's order. So the request loop
/// writes its replies itself until it has a backlog, and then passes them to helper threads. Those
/// for a thread in a tight loop go to the ColocatedWriter. Replies may therefore be reordered.
/// Thread-safe.
class ReplyWriter {
 public:
  /// An active helper calls `do_other_work` between its writes. That returns false if it has none.
  explicit ReplyWriter(
      int descriptor, std::function<bool()> do_other_work = [] { return false; });
  /// Writes the queued replies.
  ~ReplyWriter();

  /// As writev. A queued reply counts as written.
  ssize_t write_reply(uint64_t unique_id, std::span<const iovec> parts);

  /// The rest is for the request loop. Only the replies that it writes between `begin_batch` and
  /// `end_batch`, which enclose each of its iterations, can be queued.
  void begin_batch();
  /// The replies that `action` sends are written before it returns.
  static void call_without_queue(const std::function<void()>& action);
  void end_batch(TimePoint now);
  /// Call when idle, because a helper may be waiting for a CPU. Returns false if no reply is
  /// queued.
  bool write_next_reply();
  [[nodiscard]] bool has_active_helper() const { return has_backlog_ && active_helper_count_ > 0; }
  ColocatedWriter& get_colocated_writer() { return colocated_writer_; }

 private:
  /// Most replies fit without an allocation, which another thread would have to free.
  using Reply = boost::container::small_vector<char, 32>;

  ssize_t write_to_device(std::span<const iovec> parts);
  [[nodiscard]] size_t get_helper_limit() const;
  /// Passes `batch_` to the helpers.
  void submit_batch();
  void run_helper();
  /// Returns when the queue has stayed empty for a moment.
  void drain_queue(PollPolicy& poll_policy);

  int descriptor_;
  const std::function<bool()> do_other_work_;
  // For the request loop only.
  size_t batch_reply_count_ = 0;
  std::vector<Reply> batch_;
  bool has_backlog_ = false;
  ColocatedWriter colocated_writer_{descriptor_};

  std::mutex mutex_;
  std::condition_variable reply_queued_;
  std::deque<Reply> replies_;  // At most one for each blocked caller.
  // The atomics may be read without the mutex.
  std::atomic<TimePoint> backlog_end_time_;  // Written by the request loop.
  std::atomic<Duration> write_duration_;     // A moving average.
  std::atomic<bool> has_replies_ = false;
  std::atomic<size_t> active_helper_count_ = 0;
  size_t wakeup_count_ = 0;  // Helpers that are counted as active but have not run yet.
  bool is_stopping_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace rangefs::mount
