#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "access/access_control.h"
#include "base/time.h"
#include "net/address.h"
#include "net/mount_key.h"
#include "state/model/connection.h"
#include "wire/drain_exchange_types.h"
#include "wire/member_list.h"

namespace rangefs {

/// Receives the events of a transport. The contracts are those of the NfsServer methods.
class RecordHandler {
 public:
  virtual ~RecordHandler() = default;
  virtual void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                             TimePoint now) = 0;
  virtual void handle_disconnect(const std::shared_ptr<Connection>& connection) = 0;
  virtual void advance_time(TimePoint now) = 0;
  virtual void record_delayed_request(Connection& /*connection*/) {}
  virtual void record_handshake_backlog() {}
  virtual void record_refused_connection(std::string_view /*peer_address*/) {}
  /// While this is false, the transport does not answer NULL: a load balancer would take the reply
  /// for a healthy server.
  [[nodiscard]] virtual bool may_reply() const { return true; }
  /// While this is false, new connections wait in the kernel. Called at each tick, on one thread.
  [[nodiscard]] virtual bool poll_acceptance(TimePoint /*now*/) { return true; }
};

/// Exceeding a limit closes a connection. That loses no state: the client reconnects and resends.
struct TransportLimits {
  size_t max_connections = 65'536;
  /// Does not apply to loopback and Unix socket peers.
  size_t max_connections_per_host = 8'192;
  /// Accepted beyond each of those two limits, and kept if the server knows their clients.
  size_t reserved_connection_count = 0;
  /// Bounds the sum of incomplete requests and unsent replies over all connections that hold more
  /// than SocketConnection::kUnchargedSize. Above half of it, stalled connections are closed, and
  /// the large requests that fit a quarter of it are read while the others wait.
  size_t max_buffered_bytes = size_t{512} << 20;
  /// A connection is stalled if it completes no request and transfers less than 4 KiB for this
  /// long.
  Duration stall_timeout = std::chrono::seconds{2};
  /// From the accept to the first admitted request, including any TLS handshake.
  Duration first_request_timeout = std::chrono::seconds{30};
  /// For `Connection::hold_record`. A longer lapse of the lease probably ends in a failover, which
  /// some clients notice only when their connection closes.
  Duration held_output_timeout = std::chrono::milliseconds{400};
};

struct TransportOptions {
  std::vector<Endpoint> listen_endpoints;
  std::shared_ptr<AccessControl> access = std::make_shared<AccessControl>();
  /// Event loops that have connections. One more is reserved for Unix socket peers.
  size_t thread_count = 1;
  TransportLimits limits;
  /// Set on the members of a replica group. Runs on an event loop, which sets `is_serving` itself.
  std::function<MemberList()> list_members;
  std::string member_name;            ///< Set with `list_members`.
  bool has_other_root_group = false;  ///< The group has joined another group's namespace.
  /// A peer with this key, or one of `MountHosts`, needs no certificate and no client rule.
  std::optional<MountKey> mount_key;
  /// For kExchangeDrainsProcedure. Runs on an event loop. Set with `mount_key`, or not at all.
  std::function<std::optional<ExchangeResult>(const ExchangeArgs&)> exchange_drains;
  /// If set, gets the size of each send. Must not block.
  std::function<void(size_t)> on_send;
};

struct TransportStatistics {
  std::atomic<int64_t> connections = 0;
  std::atomic<int64_t> buffered_bytes = 0;
  std::atomic<int64_t> accepted_connections = 0;
  std::atomic<int64_t> refused_connections = 0;  ///< By network or connection limit.
  std::atomic<int64_t> dropped_connections = 0;  ///< For bad input, a timeout or a buffer limit.
};

}  // namespace rangefs
