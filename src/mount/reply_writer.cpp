#include "mount/reply_writer.h"

#include <unistd.h>

#include <algorithm>

#include "base/scheduling.h"
#include "mount/experiment.h"  // X_

namespace rangefs::mount {
namespace {

constexpr size_t kMaximumHelperCount = 4;
/// Another helper starts when the queue exceeds this length for each active one.
constexpr size_t kRepliesPerHelper = 8;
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

ReplyWriter::ReplyWriter(int descriptor) : descriptor_(descriptor) {
  // The loop and the callers need a CPU each.
  const size_t cpu_count = count_usable_cpus();
  const size_t count = cpu_count < 3 ? 0 : std::min(cpu_count / 2, kMaximumHelperCount);
  if (X_SWITCH(HELPERS, 1))  // X_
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

void ReplyWriter::end_batch(TimePoint now) {
  is_in_batch = false;
  if (batch_reply_count_ >= kBacklogReplyCount) backlog_end_time_ = now + kBacklogDuration;
  if (X_SWITCH(HOT, 0) && batch_reply_count_ >= kBacklogReplyCount) hot_time = backlog_end_time_ = now + X_SWITCH(HOT, 0) * kBacklogDuration;  // X_
  has_backlog_ = now < backlog_end_time_;
  if (X_SWITCH(HOT, 0) && !batch_.empty()) return submit_batch();  // X_
  if (batch_.empty()) return;
  // Waking a helper costs as much as writing one reply.
  if (batch_.size() > 1 || active_helper_count_ > 0) return submit_batch();
  write_queued_reply(batch_.front());
  batch_.clear();
}

ssize_t ReplyWriter::write_reply(uint64_t unique_id, std::span<const iovec> parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  if (is_reader) { auto& r = reader_replies.emplace_back(); for (auto& p : parts) r.append((char*)p.iov_base, p.iov_len); return size; }  // X_
  const bool may_queue = is_in_batch && size <= kMaximumQueuedSize;
  if (may_queue && !has_backlog_ && colocated_writer_.try_submit_reply(unique_id, parts)) {
    return static_cast<ssize_t>(size);
  }
  if (!may_queue || helpers_.empty() ||
      (++batch_reply_count_ < kBacklogReplyCount && !has_backlog_)) {
    emulate_wakeup();  // X_
    return writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
  }
  Reply& reply = batch_.emplace_back();
  reply.reserve(size);
  for (const iovec& part : parts) {
    const char* const bytes = static_cast<const char*>(part.iov_base);
    reply.insert(reply.end(), bytes, bytes + part.iov_len);
  }
  if (X_SWITCH(HOT, 0) && !has_replies_ && active_helper_count_ > 0) submit_batch();  // X_
  if (batch_.size() >= kBacklogReplyCount) submit_batch();
  return static_cast<ssize_t>(size);
}

void ReplyWriter::submit_batch() {
  std::unique_lock lock(mutex_);
  std::ranges::move(batch_, std::back_inserter(replies_));
  batch_.clear();
  const bool needs_helper = replies_.size() > active_helper_count_ * kRepliesPerHelper &&
                            active_helper_count_ < helpers_.size();
  if (needs_helper) {
    ++active_helper_count_;
    ++wakeup_count_;
  }
  has_replies_.store(true, std::memory_order_relaxed);
  lock.unlock();
  if (needs_helper) emulate_wakeup();  // X_
  if (needs_helper) reply_queued_.notify_one();
}

void ReplyWriter::write_queued_reply(const Reply& reply) const {
  emulate_wakeup();  // X_
  // It fails only if the kernel has already ended the request.
  [[maybe_unused]] const ssize_t size = write(descriptor_, reply.data(), reply.size());
}

bool ReplyWriter::write_next_reply() {
  if (!has_replies_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(mutex_);
  if (replies_.empty()) return false;
  const Reply reply = std::move(replies_.front());
  replies_.pop_front();
  has_replies_.store(!replies_.empty(), std::memory_order_relaxed);
  lock.unlock();
  write_queued_reply(reply);
  return true;
}

void ReplyWriter::drain_queue(PollPolicy& poll_policy) {
  for (TimePoint deadline = BootClock::now() + kHelperPollDuration;;) {
    const TimePoint now = BootClock::now();
    if (X_SWITCH(READERS, 0) && !has_replies_ && serve_request()) { poll_policy.record_work(now); deadline = BootClock::now() + kHelperPollDuration; continue; }  // X_
    if (write_next_reply()) {
      poll_policy.record_work(now);
      deadline = BootClock::now() + kHelperPollDuration;
    } else if (now < hot_time.load() && active_helper_count_ == 1) { std::this_thread::yield();  // X_
    } else if (!X_SWITCH(HPOLL, 1)) { return;  // X_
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
  if (X_SWITCH(HIDLE, 0)) (void)request_idle_scheduling();  // X_
  if (X_SWITCH(HNICE, 0)) setpriority(PRIO_PROCESS, 0, 0);  // X_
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
