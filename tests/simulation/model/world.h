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

/// What all simulated processes share.
struct World {
  Scheduler& scheduler;
  Parameters parameters;
  Oracle oracle{scheduler, parameters};
  std::deque<ServerAddress> servers;
  /// Until when the service may be slow because of a fault of a server.
  Time server_fault_end{};
  /// Applications finish their work once this is set.
  bool is_stopping = false;
  /// Injects a fault a moment later, with the given chance in 1000. Faults at random times would
  /// rarely fall into the short intervals after a request or a revocation.
  std::function<void(size_t permille)> invite_fault;
};

}  // namespace rangefs::simulation
