#include "mount/request_loop.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/check.h"
#include "base/time.h"

namespace rangefs::mount {
namespace {

/// Limits concurrent blocking calls. Lock waits, opens, reads and writes occupy no thread.
constexpr size_t kMaximumThreadCount = 1024;

/// The leader polls for the next request of a lone caller, which saves that caller a wakeup. With
/// several callers, it would lose the scheduler's preference for a thread that wakes. See
/// journal/mount-dispatch.md.
constexpr size_t kPollRequestCount = 8;
constexpr std::chrono::microseconds kPollDuration{200};
/// It polls for the server's reply too, for about as long as a log sync takes.
constexpr std::chrono::microseconds kReplyPollDuration{1000};

constexpr size_t kMaximumBatchSize = 32;

thread_local bool is_leader = false;

}  // namespace

RequestLoop::RequestLoop(client::Client& client)
    : client_(client), stop_event_(eventfd(0, EFD_CLOEXEC)) {
  RANGEFS_CHECK(stop_event_);
}

void RequestLoop::start_threads(fuse_session* session) {
  session_ = session;
  RANGEFS_CHECK(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) == 0);
  const std::lock_guard lock(mutex_);
  threads_.emplace_back(&RequestLoop::run_thread, this);
}

void RequestLoop::release_leadership() {
  if (!std::exchange(is_leader, false)) return;
  end_batch();
  {
    const std::lock_guard lock(mutex_);
    has_leader_ = false;
    if (follower_count_ == 0 && threads_.size() < kMaximumThreadCount && !is_stopping_) {
      threads_.emplace_back(&RequestLoop::run_thread, this);
    }
  }
  leadership_released_.notify_one();
}

bool RequestLoop::acquire_leadership() {
  std::unique_lock lock(mutex_);
  ++follower_count_;
  leadership_released_.wait(lock, [this] { return !has_leader_ || is_stopping_; });
  --follower_count_;
  has_leader_ = is_leader = true;
  return !is_stopping_;
}

void RequestLoop::request_stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  leadership_released_.notify_all();
  eventfd_write(stop_event_.get(), 1);
}

void RequestLoop::join_threads() {
  request_stop();  // No thread is added from here on.
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

bool RequestLoop::receive_request(fuse_buf& buffer) {
  const bool should_poll = same_caller_count_ >= kPollRequestCount;
  const TimePoint start_time = should_poll ? BootClock::now() : TimePoint{};
  TimePoint poll_deadline = start_time + kPollDuration;
  while (!is_stopping_) {
    const int result = fuse_session_receive_buf(session_, &buffer);
    if (result > 0) return true;
    end_batch();
    if (result != -EAGAIN && result != -EINTR) break;
    if (should_poll && BootClock::now() < poll_deadline) {
      if (client_.poll_replies()) {
        poll_deadline = std::min(BootClock::now(), start_time + kReplyPollDuration) + kPollDuration;
      }
      std::this_thread::yield();
      continue;
    }
    std::array descriptors{pollfd{fuse_session_fd(session_), POLLIN, 0},
                           pollfd{stop_event_.get(), POLLIN, 0}};
    poll(descriptors.data(), descriptors.size(), -1);
  }
  return false;
}

void RequestLoop::record_caller(uint32_t thread_id) {
  if (thread_id == 0) return;  // RELEASE and FORGET have no caller.
  same_caller_count_ =
      std::exchange(last_thread_id_, thread_id) == thread_id ? same_caller_count_ + 1 : 0;
}

void RequestLoop::end_batch() {
  if (std::exchange(batch_size_, 0) > 0) client_.end_batch();
}

void RequestLoop::run_thread() {
  fuse_buf buffer{};
  while ((is_leader || acquire_leadership()) && receive_request(buffer)) {
    record_caller(static_cast<const fuse_in_header*>(buffer.mem)->pid);
    if (batch_size_++ == 0) client_.begin_batch();
    fuse_session_process_buf(session_, &buffer);
    if (is_leader && batch_size_ >= kMaximumBatchSize) end_batch();
  }
  std::free(buffer.mem);
  request_stop();
}

}  // namespace rangefs::mount
