#include "server/transport.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "server/event_loop.h"
#include "state/model/timer_queue.h"

namespace rangefs {
namespace {

/// Bounds the delay that a burst of connections adds to a tick.
constexpr int kMaxAcceptBatchSize = 256;
constexpr size_t kReservedLoopConnectionCount = 2;
/// Each set's timeouts are checked once in this many ticks.
constexpr size_t kTimeoutCheckTickCount = 25;

/// Frees the connections of vanished hosts after about five minutes. Accepted sockets inherit it.
void enable_keepalive(int listener) {
  const auto set_option = [listener](int level, int option, int value) {
    setsockopt(listener, level, option, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 120);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 30);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 6);
}

}  // namespace

NetResult<std::unique_ptr<Transport>> Transport::start(TransportOptions options,
                                                       RecordHandler& handler) {
  std::unique_ptr<Transport> transport(new Transport(std::move(options), handler));
  for (const Endpoint& endpoint : transport->context_.options.listen_endpoints) {
    if (auto added = transport->add_listener(endpoint); !added) {
      return tl::make_unexpected(added.error());
    }
  }
  while (transport->loops_.size() <= transport->context_.options.thread_count) {
    auto connections = ConnectionSet::create(transport->context_);
    if (!connections) return tl::make_unexpected(connections.error());
    if (transport->loops_.size() < transport->context_.options.thread_count) {
      transport->context_.shared_sets.push_back(connections->get());
    } else {
      transport->context_.reserved_set = connections->get();
    }
    transport->loops_.push_back(std::make_unique<EventLoop>(std::move(*connections)));
  }
  for (size_t index = 0; index < transport->loops_.size(); ++index) {
    transport->loops_[index]->start(transport->loops_, index);
  }
  transport->acceptor_ = std::jthread(
      [self = transport.get()](const std::stop_token& token) { self->run_acceptor(token); });
  return transport;
}

Transport::Transport(TransportOptions options, RecordHandler& handler)
    : context_(std::move(options), handler) {}

Transport::~Transport() { stop(); }

void Transport::stop() {
  acceptor_.request_stop();
  // This also wakes the acceptor.
  for (const UniqueFd& listener : listeners_) shutdown(listener.get(), SHUT_RDWR);
  if (acceptor_.joinable()) acceptor_.join();
  for (size_t index = 0; index < listeners_.size(); ++index) {
    if (endpoints_[index].is_unix()) unlink(endpoints_[index].unix_path.c_str());
  }
  listeners_.clear();
  for (const auto& loop : loops_) loop->stop();
  for (const auto& loop : loops_) loop->get_connections().disconnect_all();
}

NetResult<void> Transport::add_listener(const Endpoint& endpoint) {
  auto listener = listen_on(endpoint);
  if (!listener) return tl::make_unexpected(listener.error());
  if (endpoint.is_unix()) {
    chmod(endpoint.unix_path.c_str(), 0660);
  } else {
    enable_keepalive(listener->get());
  }
  endpoints_.push_back(get_local_endpoint(listener->get()));
  listeners_.push_back(std::move(*listener));
  return {};
}

void Transport::run_acceptor(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "rangefs-accept");
  std::vector<pollfd> entries;
  entries.reserve(listeners_.size());
  for (const UniqueFd& listener : listeners_) entries.push_back({listener.get(), POLLIN, 0});
  TimePoint next_tick_time;
  size_t tick_count = 0;
  while (!stop_token.stop_requested()) {
    const TimePoint now = BootClock::now();
    if (now >= next_tick_time) {
      // Any shared loop reads for all others. Without one, no client can connect or renew.
      if (!std::all_of(loops_.begin(), loops_.end() - 1,
                       [&](const auto& loop) { return loop->is_blocked(now); })) {
        context_.handler.advance_time(now);
      }
      next_tick_time = now + kTickInterval;
      check_loops(++tick_count, now);
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(next_tick_time - now);
    if (poll(entries.data(), entries.size(), timeout.count()) <= 0) continue;
    for (const pollfd& entry : entries) {
      if (entry.revents == 0 || stop_token.stop_requested()) continue;
      if (!accept_connections(entry.fd)) std::this_thread::sleep_for(timeout);
    }
  }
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
