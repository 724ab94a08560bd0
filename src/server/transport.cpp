#include "server/transport.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/scheduling.h"
#include "server/connection_set.h"
#include "state/model/timer_queue.h"

namespace rangefs {
namespace {

/// Bounds the delay that a burst of connections adds to a tick.
constexpr int kMaxAcceptBatchSize = 256;
constexpr std::chrono::milliseconds kTimeoutCheckInterval{250};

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
  auto queue = EventQueue::create();
  if (!queue) return tl::make_unexpected(queue.error());
  std::unique_ptr<Transport> transport(
      new Transport(std::move(options), handler, std::move(*queue)));
  for (const Endpoint& endpoint : transport->context_.options.listen_endpoints) {
    if (auto added = transport->add_listener(endpoint); !added) {
      return tl::make_unexpected(added.error());
    }
  }
  const size_t loop_count = transport->context_.options.thread_count;
  for (size_t index = 0; index < loop_count; ++index) {
    transport->loops_.emplace_back([&connections = *transport->connections_, index, loop_count] {
      pthread_setname_np(pthread_self(), "rangefs-loop");
      // Otherwise the scheduler often wakes a loop behind a running one.
      restrict_to_cpu_share(index, loop_count);
      connections.run_loop();
    });
  }
  transport->acceptor_ = std::jthread(
      [self = transport.get()](const std::stop_token& token) { self->run_acceptor(token); });
  return transport;
}

Transport::Transport(TransportOptions options, RecordHandler& handler,
                     std::unique_ptr<EventQueue> queue)
    : context_(std::move(options), handler),
      connections_(std::make_unique<ConnectionSet>(context_, std::move(queue))) {}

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
  connections_->stop_loops();
  loops_.clear();
  connections_->disconnect_all();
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
  TimePoint next_check_time;
  while (!stop_token.stop_requested()) {
    const TimePoint now = BootClock::now();
    if (now >= next_tick_time) {
      context_.handler.advance_time(now);
      next_tick_time = now + kTickInterval;
    }
    if (now >= next_check_time) {
      connections_->check_timeouts(now);
      next_check_time = now + kTimeoutCheckInterval;
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(next_tick_time - now);
    if (poll(entries.data(), entries.size(), timeout.count()) <= 0) continue;
    for (const pollfd& entry : entries) {
      if (entry.revents == 0 || stop_token.stop_requested()) continue;
      if (!accept_connections(entry.fd)) std::this_thread::sleep_for(timeout);
    }
  }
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
    connections_->add_connection(std::move(*accepted));
  }
  return true;
}

}  // namespace rangefs
