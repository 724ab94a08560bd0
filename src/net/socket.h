#pragma once

// Stream sockets. Every descriptor returned here is non-blocking and close-on-exec, and TCP
// sockets have TCP_NODELAY.

#include "base/time.h"
#include "base/unique_fd.h"
#include "net/address.h"

namespace rangefs {

/// Port 0 selects a free port. Of a name's addresses, prefers IPv4. Replaces a Unix socket file on
/// which no process listens.
NetResult<UniqueFd> listen_on(const Endpoint& endpoint);

struct AcceptedSocket {
  UniqueFd socket;
  SocketAddress peer_address;
};

/// Fails with EAGAIN if no connection is pending.
NetResult<AcceptedSocket> accept_connection(int listener);

/// A connection to each address of an endpoint in turn, which proceeds between the calls. A silent
/// address stays pending beside the next one (RFC 8305).
class PendingConnection {
 public:
  PendingConnection(Endpoint endpoint, NetResult<std::vector<SocketAddress>> addresses)
      : endpoint_(std::move(endpoint)), addresses_(std::move(addresses)) {}

  /// Fails with ETIMEDOUT at `deadline`, and can then be called again.
  NetResult<UniqueFd> wait_for_socket(TimePoint deadline);

 private:
  void start_due_handshakes();

  Endpoint endpoint_;
  NetResult<std::vector<SocketAddress>> addresses_;
  size_t address_index_ = 0;
  std::vector<UniqueFd> sockets_;
  TimePoint next_start_time_;
  int error_number_ = 0;  ///< Of the latest failure.
};

/// Tries each address of `endpoint` in turn. Blocks for at most `timeout`, apart from DNS.
NetResult<UniqueFd> connect_to(const Endpoint& endpoint, Duration timeout);

/// Does not block. When the socket becomes writable, call `finish_connect`.
NetResult<UniqueFd> start_connect(const SocketAddress& address);
NetResult<void> finish_connect(int socket);

/// The numeric address to which `socket` is bound.
Endpoint get_local_endpoint(int socket);

/// Blocks until poll(2) reports one of `events` or an error. Fails with ETIMEDOUT at `deadline`.
NetResult<void> wait_for_events(int descriptor, short events, TimePoint deadline);

/// The bytes written to `socket` that the peer's kernel has not acknowledged.
size_t get_send_backlog_size(int socket);

/// True if the TCP `socket` has a backlog of output, and has both sent data and received an
/// acknowledgement within `interval`: the link is slow, but the peer is reading.
bool is_draining_backlog(int socket, Duration interval);

/// Makes the TCP `socket` hold its next acknowledgement for about 40 ms, so that data can carry it.
/// The kernel stops doing that by itself whenever no data has come in time.
void delay_acknowledgements(int socket);

/// The TCP `socket` fails after `idle_time` and `probe_count` unanswered probes.
void enable_keepalive(int socket, std::chrono::seconds idle_time,
                      std::chrono::seconds probe_interval, int probe_count);

/// Raises the soft RLIMIT_NOFILE to the hard limit, and returns it.
size_t raise_descriptor_limit();

}  // namespace rangefs
