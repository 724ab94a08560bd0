#pragma once

#include "simulation/model/network.h"
#include "simulation/model/oracle.h"

namespace rangefs::simulation {

class Frontend;

/// A server host, and the NFS server that it currently runs, if any.
struct ServerAddress {
  Host* host = nullptr;
  Frontend* frontend = nullptr;
  size_t volume_index = 0;
};

/// What the servers and the checks know about a client.
struct ClientStatus {
  /// Until when the client may be slow because of its own faults.
  Time fault_end{};
  /// Until when the servers' rules give it no write access.
  Time read_only_end{};
  /// When a connection with that rule last refused one of its requests.
  Time read_only_refusal_time = Time::min();
  /// Its calls that ask for a lock and have not returned.
  size_t lock_call_count = 0;
};

/// What all simulated processes share.
struct World {
  Scheduler& scheduler;
  Parameters parameters;
  Oracle oracle{scheduler, parameters};
  std::deque<ServerAddress> servers;
  std::vector<ClientStatus> clients{parameters.get_client_count()};
  /// Until when the service may be slow because of a fault of a server.
  Time server_fault_end{};
  /// The same without the grace period that follows.
  Time server_outage_end{};
  /// When a server answered the parked request of a client with a fault, which began a new lease.
  std::vector<Time> late_renewal_times;
  /// Applications finish their work once this is set.
  bool is_stopping = false;
  /// Injects a fault a moment later, with the given chance in 1000. Faults at random times would
  /// rarely fall into the short intervals after a request or a revocation.
  std::function<void(size_t permille)> invite_fault;
  /// A write to `volume_index` is about to be sent, under a lock in another file.
  std::function<void(size_t client_index, size_t volume_index)> on_guarded_write;
  /// `volume_index` has executed a grant that shared its compound with another request.
  std::function<void(size_t client_index, size_t volume_index)> on_combined_grant;
  /// An open that may start a handoff has executed. Its recovery entry is not durable yet.
  std::function<void(size_t volume_index)> on_open_beside_delegation;

  /// Until when a fault of that client, or of any server, may delay its calls.
  [[nodiscard]] Time get_fault_end(size_t client_index) const {
    return std::max(clients[client_index].fault_end, server_fault_end);
  }
};

}  // namespace rangefs::simulation
