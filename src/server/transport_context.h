#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>

#include "net/throttled_log.h"
#include "server/input_admission.h"
#include "server/transport_options.h"

namespace rangefs {

class ConnectionSet;

/// What the threads and connections of one transport share. Thread-safe.
class TransportContext {
 public:
  TransportContext(TransportOptions transport_options, RecordHandler& handler);

  [[nodiscard]] RecordHandler& get_handler() const { return *handler_; }
  void set_handler(RecordHandler& handler) { handler_ = &handler; }
  /// The result of kListMembersProcedure. Precondition: `options.list_members` is set.
  [[nodiscard]] MemberList list_members() const;

  /// Whether more than half of `max_buffered_bytes` is in use.
  [[nodiscard]] bool is_buffer_memory_short() const {
    return static_cast<size_t>(statistics.buffered_bytes) > options.limits.max_buffered_bytes / 2;
  }

  /// Counts a connection from `peer`. Returns false, and logs why, if it must be refused.
  bool admit_peer(const SocketAddress& peer);
  /// Whether the admitted connections use the reserve of the server, or that of the host of `peer`.
  [[nodiscard]] bool is_over_connection_limit(const SocketAddress& peer);
  /// See `Connection::admit_new_client`. Logs the reason for a refusal.
  bool admit_new_client(const SocketAddress& peer, bool was_over_limit, size_t absent_count);
  /// Whether `admit_peer` refuses even the clients that have state.
  [[nodiscard]] bool is_reserve_exhausted() const {
    return static_cast<size_t>(statistics.connections) >=
           options.limits.max_connections + options.limits.reserved_connection_count;
  }
  /// Undoes a successful `admit_peer`.
  void release_peer(const SocketAddress& peer);

  const TransportOptions options;
  TransportStatistics statistics;
  /// Some connection may wait for `RecordHandler::may_reply`. Set after its state has changed.
  std::atomic<bool> has_lease_waiters = false;
  ThrottledLog drop_log;
  InputAdmission input_admission;
  // Constant once there is a connection.
  std::vector<ConnectionSet*> shared_sets;
  ConnectionSet* reserved_set = nullptr;  ///< For the server host's mount.

 private:
  bool refuse_peer(const SocketAddress& peer, std::string_view reason);

  alignas(64) std::atomic<RecordHandler*> handler_;
  alignas(64) ThrottledLog refusal_log_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, size_t> connection_counts_by_host_;
};

}  // namespace rangefs
