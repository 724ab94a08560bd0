#pragma once

#include "locks/lock_types.h"
#include "simulation/model/network.h"
#include "simulation/model/oracle.h"
#include "state/model/host_witness.h"

namespace rangefs::simulation {

class Frontend;

/// A server host, and the NFS server that it currently runs, if any.
struct ServerAddress {
  Host* host = nullptr;
  Frontend* frontend = nullptr;
  size_t volume_index = 0;
  std::unique_ptr<HostWitness::Memory> host_memory{};
  std::unique_ptr<HostWitness> host_witness{};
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

/// The bytes of each file in which a client has a lock or a delegation.
using ClientHoldings = std::vector<std::pair<uint64_t, LockRange>>;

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
  /// By volume and client index. Known only while the client stays silent; see GraceChecker.
  std::map<std::pair<size_t, size_t>, std::optional<ClientHoldings>> holdings;
  /// Applications finish their work once this is set.
  bool is_stopping = false;
  /// Injects a fault a moment later, with the given chance in 1000. Faults at random times would
  /// rarely fall into the short intervals after a request or a revocation.
  std::function<void(size_t permille)> invite_fault = [](size_t) {};
  /// A write to `volume_index` is about to be sent, under a lock in another file.
  std::function<void(size_t client_index, size_t volume_index)> on_guarded_write = [](size_t,
                                                                                      size_t) {};
  /// `volume_index` has executed a grant that shared its compound with another request.
  std::function<void(size_t client_index, size_t volume_index)> on_combined_grant = [](size_t,
                                                                                       size_t) {};
  /// An open that may start a handoff has executed. Its recovery entry is not durable yet.
  std::function<void(size_t volume_index)> on_open_beside_delegation = [](size_t) {};
  /// A server has executed a compound that reclaims many locks, but not the client's last one.
  std::function<void(size_t volume_index)> on_partial_reclaim = [](size_t) {};
  /// The server has sent a CB_WITNESS to the client.
  std::function<void(size_t client_index, size_t volume_index)> on_witnessed_entry = [](size_t,
                                                                                        size_t) {};

  /// Adds upper bounds for an election, and for a grace period and the reclaims, to `end`.
  void record_server_fault(Time end) {
    server_outage_end = std::max(server_outage_end, end + (parameters.is_group ? 6s : 0s));
    server_fault_end = server_outage_end + parameters.lease + 2s;
  }

  /// Until when a fault of that client, or of any server, may delay its calls.
  [[nodiscard]] Time get_fault_end(size_t client_index) const {
    return std::max(clients[client_index].fault_end, server_fault_end);
  }
};

}  // namespace rangefs::simulation
