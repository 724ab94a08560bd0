#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>

#include "net/throttled_log.h"
#include "server/transport_options.h"

namespace rangefs {

class ConnectionSet;

/// What the threads and connections of one transport share. Thread-safe.
class TransportContext {
 public:
  TransportContext(TransportOptions options, RecordHandler& handler)
      : options(std::move(options)), handler(handler) {}

  /// Counts a connection from `peer`. Returns false, and logs why, if it must be refused.
  bool admit_peer(const SocketAddress& peer);
  /// Undoes a successful `admit_peer`.
  void release_peer(const SocketAddress& peer);

  const TransportOptions options;
  RecordHandler& handler;
  TransportStatistics statistics;
  ThrottledLog drop_log;
  /// The sets whose loops write for any connection. Constant once there is a connection.
  std::vector<ConnectionSet*> shared_sets;

 private:
  bool refuse_peer(const SocketAddress& peer, std::string_view reason);

  ThrottledLog refusal_log_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, size_t> connection_counts_by_host_;
};

}  // namespace rangefs
