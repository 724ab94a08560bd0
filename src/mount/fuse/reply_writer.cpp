#include "mount/fuse/reply_writer.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/scheduling.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaximumHelperCount = 4;
/// Another helper starts when the queue exceeds this length for each active one.
constexpr size_t kRepliesPerHelper = 8;
/// About what the loop spends on the rest of a request. A write that takes less gains nothing from
/// a helper, and one that takes N times as long keeps N of them busy.
constexpr std::chrono::microseconds kWriteDurationPerHelper{3};
/// A longer write was preempted.
constexpr Duration kMaximumWriteDuration = std::chrono::microseconds{30};
/// Copying a larger reply costs more than the wakeup.
constexpr size_t kMaximumQueuedSize = 16 << 10;
/// An iteration of the request loop with this many replies shows a backlog, which a lone caller
/// cannot cause. The loop then uses the helpers for `kBacklogDuration`.
constexpr size_t kBacklogReplyCount = 3;
constexpr std::chrono::milliseconds kBacklogDuration{1};
/// About as long as it takes to sleep and be woken.
constexpr std::chrono::microseconds kHelperPollDuration{50};

thread_local bool is_in_batch = false;

}  // namespace

ReplyWriter::ReplyWriter(int descriptor, std::function<bool()> do_other_work)
    : descriptor_(descriptor),
      do_other_work_(std::move(do_other_work)),
      write_duration_(kMaximumHelperCount * kWriteDurationPerHelper) {
  // The loop and the callers need a CPU each.
  const size_t cpu_count = count_usable_cpus();
  const size_t count = cpu_count < 3 ? 0 : std::min(cpu_count / 2, kMaximumHelperCount);
  while (helpers_.size() < count) helpers_.emplace_back(&ReplyWriter::run_helper, this);
}

ReplyWriter::~ReplyWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  reply_queued_.notify_all();
}

void ReplyWriter::begin_batch() {
  is_in_batch = true;
  batch_reply_count_ = 0;
}

void ReplyWriter::call_without_queue(const std::function<void()>& action) {
  const bool was_in_batch = std::exchange(is_in_batch, false);
  action();
  is_in_batch = was_in_batch;
}

void ReplyWriter::end_batch(TimePoint now) {
  is_in_batch = false;
  if (batch_reply_count_ >= kBacklogReplyCount) backlog_end_time_ = now + kBacklogDuration;
  has_backlog_ = now < backlog_end_time_.load();
  if (!batch_.empty()) submit_batch();
}

ssize_t ReplyWriter::write_reply(uint64_t unique_id, std::span<const iovec> parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  const bool may_queue = is_in_batch && size <= kMaximumQueuedSize;
  if (may_queue && !has_backlog_ &&
      colocated_writer_.try_submit_reply(unique_id, parts, BootClock::now())) {
    return static_cast<ssize_t>(size);
  }
  if (!may_queue || (++batch_reply_count_ < kBacklogReplyCount && !has_backlog_) ||
      get_helper_limit() == 0) {
    return write_to_device(parts);
  }
  Reply& reply = batch_.emplace_back();
  reply.reserve(size);
  for (const iovec& part : parts) {
    const char* const bytes = static_cast<const char*>(part.iov_base);
    reply.insert(reply.end(), bytes, bytes + part.iov_len);
  }
  const bool has_idle_helper = active_helper_count_ > 0 && !has_replies_;
  if (has_idle_helper || batch_.size() >= kBacklogReplyCount) submit_batch();
  return static_cast<ssize_t>(size);
}

ssize_t ReplyWriter::write_to_device(std::span<const iovec> parts) {
  constexpr int kSampleCount = 64;
  const TimePoint start_time = BootClock::now();
  const ssize_t size = writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
  const Duration sample = std::min(BootClock::now() - start_time, kMaximumWriteDuration);
  const Duration average = write_duration_.load(std::memory_order_relaxed);
  write_duration_.store(average + (sample - average) / kSampleCount, std::memory_order_relaxed);
  return size;
}

size_t ReplyWriter::get_helper_limit() const {
  return std::min<size_t>(write_duration_.load(std::memory_order_relaxed) / kWriteDurationPerHelper,
                          helpers_.size());
}

void ReplyWriter::submit_batch() {
  std::unique_lock lock(mutex_);
  std::ranges::move(batch_, std::back_inserter(replies_));
  batch_.clear();
  const bool needs_helper = replies_.size() > active_helper_count_ * kRepliesPerHelper &&
                            active_helper_count_ < std::max<size_t>(get_helper_limit(), 1);
  if (needs_helper) {
    ++active_helper_count_;
    ++wakeup_count_;
  }
  has_replies_.store(true, std::memory_order_relaxed);
  lock.unlock();
  if (needs_helper) reply_queued_.notify_one();
}

bool ReplyWriter::write_next_reply() {
  if (!has_replies_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(mutex_);
  if (replies_.empty()) return false;
  Reply reply = std::move(replies_.front());
  replies_.pop_front();
  has_replies_.store(!replies_.empty(), std::memory_order_relaxed);
  lock.unlock();
  // It fails only if the kernel has already ended the request.
  const iovec part{reply.data(), reply.size()};
  write_to_device({&part, 1});
  return true;
}

void ReplyWriter::drain_queue(PollPolicy& poll_policy) {
  for (TimePoint deadline = BootClock::now() + kHelperPollDuration;;) {
    const TimePoint now = BootClock::now();
    // Waking a helper costs the loop as much as writing a reply, so the last one stays awake.
    if (active_helper_count_ == 1) deadline = std::max(deadline, backlog_end_time_.load());
    const bool has_worked = do_other_work_();
    if (write_next_reply() || has_worked) {
      poll_policy.record_work(now);
      deadline = BootClock::now() + kHelperPollDuration;
    } else if (poll_policy.should_poll(now, deadline)) {
      std::this_thread::yield();
    } else {
      return;
    }
  }
}

void ReplyWriter::run_helper() {
  pthread_setname_np(pthread_self(), "rangefs-reply");
  PollPolicy poll_policy;
  std::unique_lock lock(mutex_);
  while (true) {
    reply_queued_.wait(lock, [this] { return wakeup_count_ > 0 || is_stopping_; });
    if (wakeup_count_ == 0) return;
    --wakeup_count_;
    do {
      lock.unlock();
      drain_queue(poll_policy);
      lock.lock();
    } while (!replies_.empty());
    --active_helper_count_;
  }
}

}  // namespace rangefs::mount
