#include "mount/request_loop.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>

#include "base/check.h"
#include "base/scheduling.h"
#include "base/time.h"
#include "mount/experiment.h"

namespace rangefs::mount {
namespace {

/// A busy loop polls for the next request, which saves its caller a wakeup.
constexpr std::chrono::microseconds kPollDuration{200};
/// It polls for the server's reply too, for about as long as a log sync takes.
constexpr std::chrono::microseconds kReplyPollDuration{1000};
/// A longer yield means that the CPU is shared. A thread that sleeps then gets it back sooner.
constexpr std::chrono::microseconds kMaxYieldDuration{500};
constexpr std::chrono::milliseconds kPollHoldoff{20};

constexpr size_t kMaximumBatchSize = 32;

}  // namespace

RequestLoop::RequestLoop(client::Client& client, fuse_session* session, ReplyWriter& replies)
    : client_loop_(client, fuse_session_fd(session)),
      session_(session),
      replies_(replies),
      stop_event_(eventfd(0, EFD_CLOEXEC)) {
  RANGEFS_CHECK(stop_event_);
  RANGEFS_CHECK(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) == 0);
  thread_ = std::thread(&RequestLoop::run_thread, this);
}

void RequestLoop::join_thread() {
  is_stopping_ = true;
  client_loop_.wake_thread();
  if (thread_.joinable()) thread_.join();
}

bool RequestLoop::handle_requests(fuse_buf& buffer) {
  is_busy_ = BootClock::now() < last_request_time_ + kReplyPollDuration;
  int result = 0;
  for (size_t count = 0; count < kMaximumBatchSize; ++count) {
    result = fuse_session_receive_buf(session_, &buffer);
    if (result <= 0) break;
    fuse_session_process_buf(session_, &buffer);
  }
  client_loop_.flush_calls();
  return result > 0 || result == -EAGAIN || result == -EINTR;
}

bool RequestLoop::continue_polling() {
  static const int kMode = get_switch("X_POLL", 1);
  if (kMode == 0) return false;
  const TimePoint now = BootClock::now();
  const bool expects_event =
      now < last_activity_time_ + kPollDuration ||
      (client_loop_.has_calls_in_flight() && now < last_request_time_ + kReplyPollDuration);
  if (!is_busy_ || !expects_event || now < poll_not_before_) return false;
  if (kMode == 2) return true;
  std::this_thread::yield();
  if (const TimePoint end_time = BootClock::now(); end_time > now + kMaxYieldDuration) {
    poll_not_before_ = end_time + kPollHoldoff;
  }
  return true;
}

void RequestLoop::run_thread() {
  pthread_setname_np(pthread_self(), "rangefs-fuse");
  apply_scheduling_switches();
  client_loop_.attach_thread();
  fuse_buf buffer{};
  for (bool is_mounted = true, may_block = true; is_mounted && !is_stopping_;) {
    replies_.begin_batch();
    const auto [has_request, has_client_event] = client_loop_.handle_events(may_block);
    const TimePoint start = BootClock::now();
    if (has_request) is_mounted = handle_requests(buffer);
    replies_.end_batch();
    if (has_request || has_client_event) {
      last_activity_time_ = BootClock::now();
      if (has_request) trace.record_iteration(start, last_activity_time_);
      if (has_request) last_request_time_ = last_activity_time_;
      may_block = !is_busy_ && !replies_.has_active_helper();
    } else {
      may_block = !replies_.write_next_reply() && !continue_polling();
    }
  }
  trace.print();
  client_loop_.detach_thread();
  std::free(buffer.mem);
  eventfd_write(stop_event_.get(), 1);
}

}  // namespace rangefs::mount
