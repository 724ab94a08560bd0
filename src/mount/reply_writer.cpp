#include "mount/reply_writer.h"

#include <unistd.h>

#include <algorithm>

#include "mount/experiment.h"

namespace rangefs::mount {
namespace {

const size_t kMaximumHelperCount = get_switch("X_HELPERS", 4);
/// Waking a helper costs as much as writing a reply, so it must get at least this many.
constexpr size_t kRepliesPerHelper = 4;
/// Copying a larger reply costs more than the wakeup.
constexpr size_t kMaximumQueuedSize = 16 << 10;
/// An iteration of the request loop with more replies than this shows a backlog.
const size_t kDirectReplyCount = get_switch("X_DIRECT", 4);

thread_local bool is_in_batch = false;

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

void ReplyWriter::begin_batch() {
  is_in_batch = !helpers_.empty();
  batch_reply_count_ = 0;
}

void ReplyWriter::end_batch() {
  is_in_batch = false;
  if (batch_.empty() || submit_batch()) return;
  for (const std::string& reply : batch_) write_queued_reply(reply);
  batch_.clear();
}

ssize_t ReplyWriter::write_reply(std::span<const iovec> parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  if (!is_in_batch || size > kMaximumQueuedSize ||
      (++batch_reply_count_ <= kDirectReplyCount && active_helper_count_ == 0)) {
    return writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
  }
  std::string& reply = batch_.emplace_back();
  reply.reserve(size);
  for (const iovec& part : parts) reply.append(static_cast<char*>(part.iov_base), part.iov_len);
  if (batch_.size() >= kRepliesPerHelper) submit_batch();
  return static_cast<ssize_t>(size);
}

bool ReplyWriter::submit_batch() {
  std::unique_lock lock(mutex_);
  if (active_helper_count_ == 0 && batch_.size() < kRepliesPerHelper) return false;
  std::ranges::move(batch_, std::back_inserter(replies_));
  batch_.clear();
  if (replies_.size() < (2 * active_helper_count_ + 1) * kRepliesPerHelper ||
      active_helper_count_ == helpers_.size()) {
    return true;
  }
  ++active_helper_count_;
  ++wakeup_count_;
  lock.unlock();
  reply_queued_.notify_one();
  return true;
}

void ReplyWriter::write_queued_reply(const std::string& reply) const {
  // It fails only if the kernel has already ended the request.
  [[maybe_unused]] const ssize_t size = write(descriptor_, reply.data(), reply.size());
}

bool ReplyWriter::write_next_reply() {
  if (active_helper_count_ == 0) return false;
  std::unique_lock lock(mutex_);
  return write_next_reply(lock);
}

bool ReplyWriter::write_next_reply(std::unique_lock<std::mutex>& lock) {
  if (replies_.empty()) return false;
  const std::string reply = std::move(replies_.front());
  replies_.pop_front();
  lock.unlock();
  write_queued_reply(reply);
  lock.lock();
  return true;
}

void ReplyWriter::run_helper() {
  pthread_setname_np(pthread_self(), "rangefs-reply");
  apply_scheduling_switches();
  std::unique_lock lock(mutex_);
  while (true) {
    reply_queued_.wait(lock, [this] { return wakeup_count_ > 0 || is_stopping_; });
    if (wakeup_count_ == 0) return;
    --wakeup_count_;
    while (write_next_reply(lock)) continue;
    --active_helper_count_;
  }
}

}  // namespace rangefs::mount
