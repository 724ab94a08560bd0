#pragma once

#include <array>
#include <list>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"
#include "base/unique_fd.h"
#include "net/address.h"

namespace rangefs {

enum class Direction { kToServer, kToClient };

/// Forwards connections from a free loopback port to a server and injects network faults.
/// Thread-safe. A change applies to every byte that is not yet forwarded when the call returns.
class TcpProxy {
 public:
  explicit TcpProxy(const std::string& server_address,
                    const std::string& listen_address = "127.0.0.1:0");
  ~TcpProxy();

  /// "127.0.0.1:PORT", or the `listen_address` of a Unix socket.
  [[nodiscard]] std::string get_address() const;

  /// Forwards each byte no earlier than `delay` after its arrival.
  void set_delay(Direction direction, Duration delay);
  /// Limits each direction to `bytes_per_second`, over all connections. 0 removes the limit.
  void set_rate(size_t bytes_per_second);
  /// Buffers data and ends of streams without forwarding them, on new connections too.
  void hold_traffic(Direction direction);
  /// Holds both directions: a partition that loses nothing.
  void hold_traffic();
  void release_traffic(Direction direction);
  void release_traffic();
  /// Reverses the order of the buffered RPC records. Does nothing and returns false unless there
  /// are two or more, all complete. Precondition: there is one connection, held since a record's
  /// end.
  bool reverse_records(Direction direction);
  /// Closes both sides of every current connection, and discards the buffered data.
  void cut_connections();
  /// While true, new connections are closed at once.
  void set_refusing(bool is_refusing);

  [[nodiscard]] size_t get_buffered_byte_count(Direction direction) const;
  [[nodiscard]] size_t get_forwarded_byte_count(Direction direction) const;
  /// The current connections that have forwarded at least `byte_count` bytes.
  [[nodiscard]] size_t count_busy_connections(size_t byte_count) const;
  /// The RPC calls that clients have sent. Precondition: they do not use TLS.
  [[nodiscard]] size_t get_call_count() const;
  /// The same, but calls with no data forwarded to a client between them count as one.
  [[nodiscard]] size_t get_round_trip_count() const;
  [[nodiscard]] size_t get_accepted_connection_count() const;

 private:
  struct Link;
  struct DirectionState {
    Duration delay{};
    bool is_held = false;
    TimePoint next_send_time;
    size_t forwarded_byte_count = 0;
  };

  void run_loop(const std::stop_token& stop_token);
  void accept_links();
  bool forward_data(Link& link, size_t direction_index);

  Endpoint server_;
  UniqueFd listener_;
  mutable std::mutex mutex_;
  std::array<DirectionState, 2> directions_;
  std::list<Link> links_;
  size_t bytes_per_second_ = 0;
  bool is_refusing_ = false;
  size_t accepted_connection_count_ = 0;
  size_t call_count_ = 0;
  size_t round_trip_count_ = 0;
  size_t replied_byte_count_ = SIZE_MAX;  // At the latest call.
  std::jthread thread_;
};

}  // namespace rangefs
