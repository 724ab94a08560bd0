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

/// The loop polls for the next request of a lone caller, which saves that caller a wakeup. With
/// several callers, it would lose the scheduler's preference for a thread that wakes. See
/// journal/mount-dispatch.md.
constexpr size_t kPollRequestCount = 8;
constexpr std::chrono::microseconds kPollDuration{200};
/// It polls for the server's reply too, for about as long as a log sync takes.
constexpr std::chrono::microseconds kReplyPollDuration{1000};

constexpr size_t kMaximumBatchSize = 32;

}  // namespace

RequestLoop::RequestLoop(client::Client& client)
    : client_(client), stop_event_(eventfd(0, EFD_CLOEXEC)) {
  RANGEFS_CHECK(stop_event_);
}

void RequestLoop::start_thread(fuse_session* session) {
  session_ = session;
  RANGEFS_CHECK(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) == 0);
  thread_ = std::thread(&RequestLoop::run_thread, this);
}

void RequestLoop::request_stop() {
  is_stopping_ = true;
  eventfd_write(stop_event_.get(), 1);
}

void RequestLoop::join_thread() {
  request_stop();
  if (thread_.joinable()) thread_.join();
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
  pthread_setname_np(pthread_self(), "rangefs-fuse");
  fuse_buf buffer{};
  while (receive_request(buffer)) {
    record_caller(static_cast<const fuse_in_header*>(buffer.mem)->pid);
    if (batch_size_++ == 0) client_.begin_batch();
    fuse_session_process_buf(session_, &buffer);
    if (batch_size_ >= kMaximumBatchSize) end_batch();
  }
  end_batch();
  std::free(buffer.mem);
  request_stop();
}

}  // namespace rangefs::mount
