#include "mount/request_loop.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <cerrno>
#include <cstdlib>

#include "base/check.h"
#include "base/scheduling.h"  // X_
#include "base/time.h"
#include "mount/experiment.h"  // X_

namespace rangefs::mount {
namespace {

/// A busy loop polls for the next request, which saves its caller a wakeup.
constexpr std::chrono::microseconds kPollDuration{200};
/// It polls for the server's reply too, for about as long as a log sync takes.
constexpr std::chrono::microseconds kReplyPollDuration{1000};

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
    const std::lock_guard guard(handler_mutex);  // X_
    for (auto end = BootClock::now() + Duration{X_SWITCH(SLOW, 0) * 1000}; X_SWITCH(SLOW, 0) && BootClock::now() < end;) {}  // X_
    fuse_session_process_buf(session_, &buffer);
  }
  const std::lock_guard guard(handler_mutex);  // X_
  client_loop_.flush_calls();
  return result > 0 || result == -EAGAIN || result == -EINTR;
}

TimePoint RequestLoop::get_poll_deadline() const {
  if (!X_SWITCH(POLL, 1)) return {};  // X_
  if (!is_busy_) return {};
  return std::max(last_activity_time_ + kPollDuration, client_loop_.has_calls_in_flight()
                                                           ? last_request_time_ + kReplyPollDuration
                                                           : TimePoint{});
}

void RequestLoop::run_thread() {
  pthread_setname_np(pthread_self(), "rangefs-fuse");
  client_loop_.attach_thread();
  fuse_buf buffer{};
  static std::atomic<TimePoint> warm_time, reader_time;  // X_
  serve_request = [this] { is_reader = true; thread_local fuse_buf own{}; const bool is_late = BootClock::now() > reader_time.exchange(BootClock::now()) + Duration{100000}; if (is_late) client_loop_.wake_thread(); if (fuse_session_receive_buf(session_, &own) <= 0) return false; if (BootClock::now() > reader_time.load() + Duration{100000}) { reader_time = BootClock::now(); client_loop_.wake_thread(); } { const std::lock_guard guard(handler_mutex); fuse_session_process_buf(session_, &own); } for (auto& r : reader_replies) (void)!write(fuse_session_fd(session_), r.data(), r.size()); reader_replies.clear(); return true; };  // X_
  if (X_SWITCH(WARM, 0)) for (int cpu : list_available_cpus()) std::thread([cpu] { restrict_to_cpus({&cpu, 1}); (void)request_idle_scheduling(); for (;;) if (BootClock::now() > warm_time.load() + Duration{5000000}) usleep(2000); else sched_yield(); }).detach();  // X_
  if (X_SWITCH(SLICE, 0)) request_short_time_slice();  // X_
  for (bool is_mounted = true, may_block = true; is_mounted && !is_stopping_;) {
    const TimePoint start_time = BootClock::now();
    replies_.get_colocated_writer().write_late_replies(may_block ? TimePoint::max() : start_time);
    replies_.begin_batch();
    if (X_SWITCH(READERS, 0)) { if (start_time < reader_time.load() + Duration{300000}) may_block = false; handler_mutex.lock(); }  // X_
    const auto [has_request, has_client_event] = client_loop_.handle_events(may_block);
    handler_mutex.unlock();  // X_
    if (has_request) is_mounted = handle_requests(buffer);
    const TimePoint now = BootClock::now();
    replies_.end_batch(now);
    if (now - start_time > Duration{300000}) trace.add(2, (now - start_time).count(), may_block);  // X_
    if (has_request || has_client_event) {
      poll_policy_.record_work(start_time);
      last_activity_time_ = now;
      if (has_request) last_request_time_ = now;
      if (now > warm_time.load() + Duration{1000000}) warm_time = now;  // X_
      may_block = !is_busy_ && !replies_.write_next_reply();
    } else if (replies_.write_next_reply()) {
      poll_policy_.record_work(start_time);
      may_block = false;
    } else {
      may_block = !poll_policy_.should_poll(now, get_poll_deadline());
      if (X_SWITCH(YIELD, 1))  // X_
      if (!may_block) std::this_thread::yield();
    }
    if (auto d = BootClock::now() - now; d.count() > 300000) trace.add(2, d.count(), 2);  // X_
  }
  replies_.get_colocated_writer().write_late_replies(TimePoint::max());
  client_loop_.detach_thread();
  trace.dump();  // X_
  std::free(buffer.mem);
  eventfd_write(stop_event_.get(), 1);
}

}  // namespace rangefs::mount
