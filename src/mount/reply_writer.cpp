#include "mount/reply_writer.h"

#include <unistd.h>

#include <algorithm>

#include "base/time.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaximumHelperCount = 4;
/// Another helper starts when the queue exceeds this length for each active one.
constexpr size_t kRepliesPerHelper = 4;
/// Copying a larger reply costs more than the wakeup.
constexpr size_t kMaximumQueuedSize = 16 << 10;
/// A thread has a backlog once this many of its replies have each followed the last so closely.
constexpr int kBacklogReplyCount = 4;
constexpr std::chrono::microseconds kBacklogInterval{10};

}  // namespace

ReplyWriter::ReplyWriter(int descriptor) : descriptor_(descriptor) {
  const size_t count =
      std::min<size_t>(std::thread::hardware_concurrency() / 4, kMaximumHelperCount);
  while (helpers_.size() < count) helpers_.emplace_back(&ReplyWriter::run_helper, this);
}

ReplyWriter::~ReplyWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  reply_queued_.notify_all();
}

ssize_t ReplyWriter::write_reply(std::span<const iovec> parts) {
  thread_local TimePoint last_reply_time;
  thread_local int burst_length = 0;
  const bool is_in_burst = BootClock::now() - last_reply_time < kBacklogInterval;
  burst_length = is_in_burst ? std::min(burst_length + 1, kBacklogReplyCount) : 0;
  ssize_t size = 0;
  for (const iovec& part : parts) size += static_cast<ssize_t>(part.iov_len);
  if (burst_length < kBacklogReplyCount || helpers_.empty() || size > ssize_t{kMaximumQueuedSize}) {
    size = writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
  } else {
    std::string reply;
    reply.reserve(size);
    for (const iovec& part : parts) reply.append(static_cast<char*>(part.iov_base), part.iov_len);
    enqueue_reply(std::move(reply));
  }
  last_reply_time = BootClock::now();
  return size;
}

void ReplyWriter::enqueue_reply(std::string reply) {
  {
    const std::lock_guard lock(mutex_);
    replies_.push_back(std::move(reply));
    if (replies_.size() <= active_helper_count_ * kRepliesPerHelper ||
        active_helper_count_ == helpers_.size()) {
      return;
    }
    ++active_helper_count_;
    ++wakeup_count_;
  }
  reply_queued_.notify_one();
}

void ReplyWriter::run_helper() {
  pthread_setname_np(pthread_self(), "rangefs-reply");
  std::unique_lock lock(mutex_);
  while (true) {
    reply_queued_.wait(lock, [this] { return wakeup_count_ > 0 || is_stopping_; });
    if (wakeup_count_ == 0) return;
    --wakeup_count_;
    while (!replies_.empty()) {
      const std::string reply = std::move(replies_.front());
      replies_.pop_front();
      lock.unlock();
      // It fails only if the kernel has already ended the request.
      [[maybe_unused]] const ssize_t size = write(descriptor_, reply.data(), reply.size());
      lock.lock();
    }
    --active_helper_count_;
  }
}

}  // namespace rangefs::mount
