#include "mount/fuse/request_loop.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <cerrno>
#include <cstdlib>

#include "base/check.h"
#include "base/time.h"

namespace rangefs::mount {
namespace {

/// A busy loop polls for the next request, which saves its caller a wakeup.
constexpr std::chrono::microseconds kPollDuration{200};
/// It polls for the server's reply too, for about as long as a log sync takes.
constexpr std::chrono::microseconds kReplyPollDuration{1000};
/// Reading the device again finds an imminent request sooner than epoll does. The sockets wait for
/// up to this long.
constexpr std::chrono::microseconds kDevicePollDuration{100};

/// The loop is busy after this many requests without a pause. Each run ends with a poll that finds
/// nothing, which would double the CPU time of a desktop's short runs.
constexpr size_t kMinBusyRequestCount = 128;

constexpr size_t kMaximumBatchSize = 32;
/// A helper that is preempted during its read delays the loop. So the helpers read only after this
/// many requests in a row have shown that the loop is behind.
constexpr size_t kReadAheadBatchSize = 4;

}  // namespace

RequestLoop::RequestLoop(client::Client& client, fuse_session* session, KernelChannel& channel)
    : client_loop_(client, fuse_session_fd(session)),
      session_(session),
      replies_(channel.get_reply_writer()),
      reader_(channel.get_request_reader()),
      offload_queue_(channel.get_offload_queue()),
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
  const TimePoint start_time = BootClock::now();
  if (start_time >= last_activity_time_ + kReplyPollDuration) run_request_count_ = 0;
  int result = 0;
  for (size_t count = 0; count < kMaximumBatchSize;) {
    result = fuse_session_receive_buf(session_, &buffer);
    if (result > 0) {
      if (++count % kReadAheadBatchSize == 0) reader_.start_read_ahead();
      fuse_session_process_buf(session_, &buffer);
      ++run_request_count_;
      continue;
    }
    const TimePoint now = BootClock::now();
    if (result != -EAGAIN || count == 0 || now > start_time + kDevicePollDuration ||
        !replies_.get_colocated_writer().expects_request(now)) {
      break;
    }
    client_loop_.flush_calls();
  }
  offload_queue_.run_continuations();
  client_loop_.flush_calls();
  return result > 0 || result == -EAGAIN || result == -EINTR;
}

bool RequestLoop::try_prepare_wait() {
  return !offload_queue_.has_pending_task() && reader_.try_stop_read_ahead();
}

bool RequestLoop::is_busy() const { return run_request_count_ >= kMinBusyRequestCount; }

TimePoint RequestLoop::get_poll_deadline() const {
  if (!is_busy()) return {};
  return std::max(last_activity_time_ + kPollDuration, client_loop_.has_calls_in_flight()
                                                           ? last_request_time_ + kReplyPollDuration
                                                           : TimePoint{});
}

void RequestLoop::run_thread() {
  pthread_setname_np(pthread_self(), "rangefs-fuse");
  client_loop_.attach_thread();
  fuse_buf buffer{};
  for (bool is_mounted = true, may_block = true; is_mounted && !is_stopping_;) {
    if (may_block && !try_prepare_wait()) {
      may_block = false;
      std::this_thread::yield();
    }
    const TimePoint start_time = BootClock::now();
    replies_.get_colocated_writer().write_late_replies(may_block ? TimePoint::max() : start_time);
    replies_.begin_batch();
    const auto [is_readable, has_client_event] = client_loop_.handle_events(may_block);
    const bool has_request = is_readable || reader_.has_queued_request();
    // The helpers have had the time of that call, and may be waiting for a CPU.
    while (offload_queue_.run_next_task()) {
    }
    if (has_request) {
      is_mounted = handle_requests(buffer);
    } else if (offload_queue_.run_continuations()) {
      client_loop_.flush_calls();
    }
    const TimePoint now = BootClock::now();
    replies_.end_batch(now);
    if (has_request || has_client_event) {
      poll_policy_.record_work(start_time);
      last_activity_time_ = now;
      if (has_request) last_request_time_ = now;
      may_block = !is_busy() && !replies_.write_next_reply();
    } else if (replies_.write_next_reply()) {
      poll_policy_.record_work(start_time);
      may_block = false;
    } else {
      may_block = !poll_policy_.should_poll(now, get_poll_deadline());
      if (!may_block) std::this_thread::yield();
    }
  }
  while (offload_queue_.has_pending_task()) {
    if (!offload_queue_.run_next_task() && !offload_queue_.run_continuations())
      std::this_thread::yield();
  }
  replies_.get_colocated_writer().write_late_replies(TimePoint::max());
  client_loop_.detach_thread();
  std::free(buffer.mem);
  eventfd_write(stop_event_.get(), 1);
}

}  // namespace rangefs::mount
