#include "mount/request_loop.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/check.h"
#include "base/time.h"

namespace rangefs::mount {
namespace {

/// A busy loop polls for the next request, which saves its caller a wakeup. See
/// journal/mount-dispatch.md.
constexpr std::chrono::microseconds kPollDuration{200};
/// It polls for the server's reply too, for about as long as a log sync takes.
constexpr std::chrono::microseconds kReplyPollDuration{1000};
/// A longer yield means that the CPU is shared. A thread that sleeps then gets it back sooner.
constexpr std::chrono::microseconds kMaxYieldDuration{500};
constexpr std::chrono::milliseconds kPollHoldoff{20};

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
  const TimePoint start_time = BootClock::now();
  TimePoint poll_deadline = is_busy_ ? start_time + kPollDuration : start_time;
  while (!is_stopping_) {
    const int result = fuse_session_receive_buf(session_, &buffer);
    if (result > 0) {
      is_busy_ = BootClock::now() < start_time + kReplyPollDuration;
      return true;
    }
    end_batch();
    if (result != -EAGAIN && result != -EINTR) break;
    if (const TimePoint now = BootClock::now(); now < poll_deadline && now >= poll_not_before_) {
      if (client_.poll_replies()) {
        poll_deadline = std::min(now, start_time + kReplyPollDuration) + kPollDuration;
      }
      const TimePoint yield_time = BootClock::now();
      std::this_thread::yield();
      if (const TimePoint end_time = BootClock::now(); end_time > yield_time + kMaxYieldDuration) {
        poll_not_before_ = end_time + kPollHoldoff;
      }
      continue;
    }
    std::array descriptors{pollfd{fuse_session_fd(session_), POLLIN, 0},
                           pollfd{stop_event_.get(), POLLIN, 0}};
    poll(descriptors.data(), descriptors.size(), -1);
  }
  return false;
}

void RequestLoop::end_batch() {
  if (std::exchange(batch_size_, 0) > 0) client_.end_batch();
}

void RequestLoop::run_thread() {
  pthread_setname_np(pthread_self(), "rangefs-fuse");
  fuse_buf buffer{};
  while (receive_request(buffer)) {
    if (batch_size_++ == 0) client_.begin_batch();
    fuse_session_process_buf(session_, &buffer);
    if (batch_size_ >= kMaximumBatchSize) end_batch();
  }
  end_batch();
  std::free(buffer.mem);
  request_stop();
}

}  // namespace rangefs::mount
