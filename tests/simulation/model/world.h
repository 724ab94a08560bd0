#pragma once

#include "simulation/model/network.h"
#include "simulation/model/oracle.h"

namespace rangefs::simulation {

class Frontend;

/// Drawn from the seed, so that schedules differ in kind as well as in order.
struct Parameters {
  std::chrono::seconds lease{};
  size_t library_client_count = 0;
  size_t file_count = 0;
  uint64_t record_size = 0;
  Duration max_latency{};
  Duration max_disk_latency{};
  Duration max_think_time{};
  Duration max_delegation_holdoff{};
  uint64_t log_bytes = 0;
  size_t stable_write_percent = 0;
  size_t extra_write_percent = 0;
  size_t close_percent = 0;
  size_t request_fault_permille = 0;
  bool is_group = false;
};

/// The library clients, then one client without a lease deadline, then the auditor.
inline size_t get_client_count(const Parameters& parameters) {
  return parameters.library_client_count + 2;
}

/// A server host, and the NFS server that it currently runs, if any.
struct ServerAddress {
  Host* host = nullptr;
  Frontend* frontend = nullptr;
};

/// What all simulated processes share.
struct World {
  Scheduler& scheduler;
  Parameters parameters;
  Oracle oracle;
  std::deque<ServerAddress> servers;
  /// Until when the service may be slow because of a fault of a server.
  Time server_fault_end{};
  /// Applications finish their work once this is set.
  bool is_stopping = false;
  /// Injects a fault a moment later, with the given chance in 1000. Faults at random times would
  /// rarely fall into the short intervals after a request or a revocation.
  std::function<void(size_t permille)> invite_fault;
};

inline std::string make_file_name(size_t file_index) { return fmt::format("file{}", file_index); }

}  // namespace rangefs::simulation
