#include "net/socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <span>

namespace rangefs {
namespace {

constexpr Duration kNextAddressDelay = std::chrono::milliseconds{150};

NetResult<void> poll_until(std::span<pollfd> entries, TimePoint deadline) {
  while (true) {
    const auto remaining =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - BootClock::now());
    const int ready_count =
        poll(entries.data(), entries.size(), std::clamp<int64_t>(remaining.count(), 0, INT_MAX));
    if (ready_count > 0) return {};
    if (ready_count == 0) return make_system_error(ETIMEDOUT, "poll");
    if (errno != EINTR) return make_system_error(errno, "poll");
  }
}

void enable_option(int socket, int level, int option) {
  const int value = 1;
  setsockopt(socket, level, option, &value, sizeof(value));
}

NetResult<UniqueFd> create_socket(const SocketAddress& address) {
  const int family = address.storage.ss_family;
  UniqueFd socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return make_system_error(errno, "socket");
  // Accepted sockets inherit the option from their listener.
  if (family != AF_UNIX) enable_option(socket.get(), IPPROTO_TCP, TCP_NODELAY);
  return socket;
}

void remove_stale_socket_file(const std::string& path, const SocketAddress& address) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) return;
  const auto probe = start_connect(address);
  if (!probe && probe.error().error_number == ECONNREFUSED) unlink(path.c_str());
}

}  // namespace

NetResult<UniqueFd> listen_on(const Endpoint& endpoint) {
  const auto addresses = resolve_endpoint(endpoint);
  if (!addresses) return tl::make_unexpected(addresses.error());
  const SocketAddress& address = *std::min_element(
      addresses->begin(), addresses->end(), [](const auto& left, const auto& right) {
        return left.storage.ss_family == AF_INET && right.storage.ss_family != AF_INET;
      });
  auto socket = create_socket(address);
  if (!socket) return socket;
  if (endpoint.is_unix()) remove_stale_socket_file(endpoint.unix_path, address);
  enable_option(socket->get(), SOL_SOCKET, SO_REUSEADDR);
  // The kernel caps the backlog at net.core.somaxconn.
  if (bind(socket->get(), address.get(), address.length) != 0 ||
      listen(socket->get(), INT_MAX) != 0) {
    const int error_number = errno;
    return make_system_error(error_number, "cannot listen on " + format_endpoint(endpoint));
  }
  return socket;
}

NetResult<AcceptedSocket> accept_connection(int listener) {
  AcceptedSocket accepted;
  accepted.socket.reset(accept4(listener, accepted.peer_address.get(),
                                &accepted.peer_address.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!accepted.socket) return make_system_error(errno, "accept");
  return accepted;
}

void PendingConnection::start_due_handshakes() {
  while (address_index_ < addresses_->size() &&
         (sockets_.empty() || BootClock::now() >= next_start_time_)) {
    auto socket = start_connect((*addresses_)[address_index_++]);
    if (!socket) {
      error_number_ = socket.error().error_number;
      continue;
    }
    sockets_.push_back(std::move(*socket));
    next_start_time_ = BootClock::now() + kNextAddressDelay;
  }
}

NetResult<UniqueFd> PendingConnection::wait_for_socket(TimePoint deadline) {
  if (!addresses_) return tl::make_unexpected(addresses_.error());
  for (start_due_handshakes(); !sockets_.empty(); start_due_handshakes()) {
    std::vector<pollfd> entries;
    entries.reserve(sockets_.size());
    for (const UniqueFd& socket : sockets_) entries.push_back({socket.get(), POLLOUT, 0});
    const TimePoint wake_time =
        address_index_ < addresses_->size() ? std::min(deadline, next_start_time_) : deadline;
    if (const auto ready = poll_until(entries, wake_time); !ready) {
      error_number_ = ready.error().error_number;
      if (wake_time == deadline) break;
      continue;
    }
    const auto index = std::ranges::find_if(entries, &pollfd::revents) - entries.begin();
    NetResult<UniqueFd> socket = std::move(sockets_[index]);
    sockets_.erase(sockets_.begin() + index);
    const NetResult<void> result = finish_connect(socket->get());
    if (result) return socket;
    error_number_ = result.error().error_number;
  }
  return make_system_error(error_number_, "cannot connect to " + format_endpoint(endpoint_));
}

NetResult<UniqueFd> connect_to(const Endpoint& endpoint, Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  return PendingConnection{endpoint, resolve_endpoint(endpoint)}.wait_for_socket(deadline);
}

NetResult<UniqueFd> start_connect(const SocketAddress& address) {
  auto socket = create_socket(address);
  if (socket && connect(socket->get(), address.get(), address.length) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error(errno, "connect");
  }
  return socket;
}

NetResult<void> finish_connect(int socket) {
  int error_number = 0;
  socklen_t length = sizeof(error_number);
  if (getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &length) != 0) error_number = errno;
  if (error_number != 0) return make_system_error(error_number, "connect");
  // TCP simultaneous open connects a socket to itself if its ephemeral port equals the port of a
  // stopped local server. That socket would then prevent the server from restarting.
  SocketAddress peer;
  if (getpeername(socket, peer.get(), &peer.length) == 0 && peer.storage.ss_family != AF_UNIX &&
      convert_to_endpoint(peer) == get_local_endpoint(socket)) {
    const linger abort_on_close{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket, SOL_SOCKET, SO_LINGER, &abort_on_close, sizeof(abort_on_close));
    return make_system_error(ECONNREFUSED, "connect");
  }
  return {};
}

Endpoint get_local_endpoint(int socket) {
  SocketAddress address;
  getsockname(socket, address.get(), &address.length);
  return convert_to_endpoint(address);
}

NetResult<void> wait_for_events(int descriptor, short events, TimePoint deadline) {
  pollfd entry{.fd = descriptor, .events = events};
  return poll_until({&entry, 1}, deadline);
}

size_t get_send_backlog_size(int socket) {
  int size = 0;
  ioctl(socket, SIOCOUTQ, &size);
  return size;
}

bool is_draining_backlog(int socket, Duration interval) {
  // The kernel of a stopped process also acknowledges small requests.
  constexpr size_t kMinBacklogSize = 8192;
  tcp_info info{};
  socklen_t info_size = sizeof info;
  return get_send_backlog_size(socket) >= kMinBacklogSize &&
         getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_size) == 0 &&
         std::chrono::milliseconds{std::max(info.tcpi_last_data_sent, info.tcpi_last_ack_recv)} <
             interval;
}

void delay_acknowledgements(int socket) {
  const int is_quick = 0;
  setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof is_quick);
}

void enable_keepalive(int socket, std::chrono::seconds idle_time,
                      std::chrono::seconds probe_interval, int probe_count) {
  const auto set_option = [socket](int option, int value) {
    setsockopt(socket, IPPROTO_TCP, option, &value, sizeof(value));
  };
  set_option(TCP_KEEPIDLE, static_cast<int>(idle_time.count()));
  set_option(TCP_KEEPINTVL, static_cast<int>(probe_interval.count()));
  set_option(TCP_KEEPCNT, probe_count);
  enable_option(socket, SOL_SOCKET, SO_KEEPALIVE);
}

size_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace rangefs
