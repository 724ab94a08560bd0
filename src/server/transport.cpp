#include "server/transport.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/thread_start.h"
#include "server/event_loop.h"
#include "state/model/timer_queue.h"

namespace rangefs {
namespace {

/// Bounds the delay that a burst of connections adds to a tick.
constexpr int kMaxAcceptBatchSize = 256;
constexpr size_t kReservedLoopConnectionCount = 2;
/// Each set's timeouts are checked once in this many ticks.
constexpr size_t kTimeoutCheckTickCount = 25;

}  // namespace

NetResult<std::unique_ptr<Transport>> Transport::start(TransportOptions options,
                                                       RecordHandler& handler) {
  std::unique_ptr<Transport> transport(new Transport(std::move(options), handler));
  return transport->open_listeners(/*includes_unix_sockets=*/true)
      .and_then([&] { return transport->start_loops(); })
      .map([&] { return std::move(transport); });
}

NetResult<std::unique_ptr<Transport>> Transport::start_standby(TransportOptions options,
                                                               RecordHandler& handler) {
  std::unique_ptr<Transport> transport(new Transport(std::move(options), handler));
  return transport->open_listeners(/*includes_unix_sockets=*/false)
      .and_then([&] { return transport->start_loops(); })
      .map([&] { return std::move(transport); });
}

Transport::Transport(TransportOptions options, RecordHandler& handler)
    : context_(std::move(options), handler),
      listeners_(context_.options.listen_endpoints.size()),
      endpoints_(context_.options.listen_endpoints) {}

Transport::~Transport() { stop(); }

NetResult<void> Transport::start_loops() {
  acceptor_wakeup_.reset(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!acceptor_wakeup_) return make_system_error(errno, "cannot create an eventfd");
  while (loops_.size() <= context_.options.thread_count) {
    auto connections = ConnectionSet::create(context_);
    if (!connections) return tl::make_unexpected(connections.error());
    if (loops_.size() < context_.options.thread_count) {
      context_.shared_sets.push_back(connections->get());
    } else {
      context_.reserved_set = connections->get();
    }
    loops_.push_back(std::make_unique<EventLoop>(std::move(*connections)));
  }
  for (size_t index = 0; index < loops_.size(); ++index) {
    if (!loops_[index]->start(loops_, index)) {
      return make_system_error(EAGAIN, "cannot start the thread of an event loop");
    }
  }
  return start_acceptor();
}

NetResult<void> Transport::start_acceptor() {
  eventfd_t count = 0;
  eventfd_read(acceptor_wakeup_.get(), &count);
  acceptor_ =
      try_start_thread([this](const std::stop_token& stop_token) { run_acceptor(stop_token); });
  if (!acceptor_.joinable()) return make_system_error(EAGAIN, "cannot start the accepting thread");
  return {};
}

NetResult<void> Transport::promote(RecordHandler& handler) {
  acceptor_ = {};
  return open_listeners(/*includes_unix_sockets=*/true).and_then([&] {
    context_.set_handler(handler);
    return start_acceptor();
  });
}

void Transport::stop() {
  acceptor_ = {};
  for (size_t index = 0; index < listeners_.size(); ++index) {
    if (!listeners_[index]) continue;
    shutdown(listeners_[index].get(), SHUT_RDWR);  // A child process may have a duplicate.
    if (endpoints_[index].is_unix()) unlink(endpoints_[index].unix_path.c_str());
  }
  listeners_.clear();
  for (const auto& loop : loops_) loop->stop();
  for (const auto& loop : loops_) loop->get_connections().disconnect_all();
}

NetResult<void> Transport::open_listeners(bool includes_unix_sockets) {
  for (size_t index = 0; index < listeners_.size(); ++index) {
    Endpoint& endpoint = endpoints_[index];
    if (listeners_[index] || (endpoint.is_unix() && !includes_unix_sockets)) continue;
    auto listener = listen_on(endpoint);
    if (!listener) return tl::make_unexpected(listener.error());
    if (endpoint.is_unix()) {
      chmod(endpoint.unix_path.c_str(), 0660);
    } else {
      // Frees the connections of vanished hosts after five minutes. Accepted sockets inherit it.
      enable_keepalive(listener->get(), std::chrono::seconds{120}, std::chrono::seconds{30}, 6);
    }
    endpoint = get_local_endpoint(listener->get());
    listeners_[index] = std::move(*listener);
  }
  return {};
}

void Transport::run_acceptor(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "rangefs-accept");
  const std::stop_callback on_stop(stop_token,
                                   [this] { eventfd_write(acceptor_wakeup_.get(), 1); });
  RecordHandler& handler = context_.get_handler();
  std::vector<pollfd> entries = {{acceptor_wakeup_.get(), POLLIN, 0}};
  for (const UniqueFd& listener : listeners_) {
    if (listener) entries.push_back({listener.get(), POLLIN, 0});
  }
  std::span<pollfd> polled_entries;
  TimePoint next_tick_time;
  size_t tick_count = 0;
  while (!stop_token.stop_requested()) {
    const TimePoint now = BootClock::now();
    if (context_.has_lease_waiters && handler.may_reply()) {
      context_.has_lease_waiters = false;
      for (const auto& loop : loops_) loop->get_connections().resume_lease_waiters();
    }
    if (now >= next_tick_time) {
      // Any shared loop reads for all others. Without one, no client can connect or renew.
      if (!std::all_of(loops_.begin(), loops_.end() - 1,
                       [&](const auto& loop) { return loop->is_blocked(now); })) {
        // In both cases, a client that has no connection may be waiting for the server.
        if (has_handshake_backlog() || context_.is_reserve_exhausted()) {
          handler.record_handshake_backlog();
        }
        handler.advance_time(now);
      }
      next_tick_time = now + kTickInterval;
      check_loops(++tick_count, now);
      polled_entries = std::span{entries}.first(handler.poll_acceptance(now) ? entries.size() : 1);
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(next_tick_time - now);
    if (poll(polled_entries.data(), polled_entries.size(), timeout.count()) <= 0) continue;
    for (const pollfd& entry : polled_entries.subspan(1)) {
      if (entry.revents == 0 || stop_token.stop_requested()) continue;
      if (!accept_connections(entry.fd)) std::this_thread::sleep_for(timeout);
    }
  }
}

bool Transport::has_handshake_backlog() const {
  return std::ranges::any_of(loops_, [](const auto& loop) {
    return loop->get_connections().get_queued_hello_count() > 1;
  });
}

void Transport::check_loops(size_t tick_count, TimePoint now) {
  for (size_t index = 0; index < loops_.size(); ++index) {
    if ((index + tick_count) % kTimeoutCheckTickCount == 0) {
      loops_[index]->get_connections().check_timeouts(now);
    }
    // Only a loop that is awake notices a stall by itself.
    if (!loops_[index]->get_connections().is_waiting() && loops_[index]->is_stalled(now)) {
      const size_t other_index = tick_count % context_.options.thread_count;
      if (other_index != index) loops_[other_index]->request_takeover(index);
    }
  }
}

/// The server host's mount carries the requests of all batch jobs on one Unix socket connection.
/// A fair share of a loop that also serves hundreds of desktops would starve it.
ConnectionSet& Transport::select_set(const AcceptedSocket& accepted) {
  ConnectionSet& reserved = loops_.back()->get_connections();
  if (accepted.peer_address.storage.ss_family == AF_UNIX &&
      reserved.get_connection_count() < kReservedLoopConnectionCount) {
    return reserved;
  }
  const auto loop = std::ranges::min_element(
      loops_.begin(), loops_.begin() + context_.options.thread_count, {},
      [](auto& other) { return other->get_connections().get_connection_count(); });
  return (*loop)->get_connections();
}

/// Returns false if the process lacks descriptors or memory.
bool Transport::accept_connections(int listener) {
  for (int count = 0; count < kMaxAcceptBatchSize; ++count) {
    auto accepted = accept_connection(listener);
    if (!accepted) {
      const int error = accepted.error().error_number;
      if (error != EMFILE && error != ENFILE && error != ENOBUFS && error != ENOMEM) return true;
      context_.drop_log.log_warning(accepted.error().message);
      return false;
    }
    if (!context_.admit_peer(accepted->peer_address)) continue;
    ConnectionSet& connections = select_set(*accepted);
    connections.add_connection(std::move(*accepted));
  }
  return true;
}

}  // namespace rangefs
