#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "state/model/client_access.h"

namespace rangefs {

struct Client;
struct Session;

/// A `peer_address` without the port or process ID, which change with each connection.
inline std::string_view get_peer_host(std::string_view peer_address) {
  return peer_address.substr(0, peer_address.rfind(':'));
}

/// A transport connection as the protocol core sees it.
class Connection {
 public:
  virtual ~Connection() = default;

  /// Queues a complete RPC record, marker included. Called from any thread, possibly with core
  /// mutexes held: it must not block or call the core. Does nothing after a disconnect.
  virtual void send_record(std::string_view record) = 0;
  /// Prefetches what `send_record` accesses.
  virtual void prefetch_output() const {}
  /// Whether input has arrived that waits only for the server. Has the same restrictions as
  /// `send_record`.
  virtual bool has_unread_input() { return false; }
  /// Whether the limits on unsent replies leave room for a large one. Has the same restrictions as
  /// `send_record`.
  [[nodiscard]] virtual bool may_queue_large_reply() const { return true; }
  /// Whether a client that the server does not know may stay, given that `absent_count` clients
  /// have yet to return after a restart. Otherwise starts closing the connection. Has the same
  /// restrictions as `send_record`.
  virtual bool admit_new_client(size_t /*absent_count*/) { return true; }

  /// Starts closing the connection. Has the same restrictions as `send_record`.
  virtual void close_connection() = 0;
  /// As `send_record`, but this record and those that follow wait until the server may reply again.
  /// The connection may close instead.
  virtual void hold_record(std::string_view /*record*/) { close_connection(); }
  /// Runs `task`, which continues one of the connection's requests, now or soon on another thread.
  /// Only a transport that has stopped discards it. No mutex may be held.
  virtual void run_task(std::function<void()>&& task) { task(); }

  /// For display. Constant from the first record on.
  std::string peer_address;
  /// Of the other end of a Unix socket, or 0. Constant from the first record on.
  uint32_t peer_process_id = 0;
  /// The subject of the verified TLS client certificate, or empty. A client ID is usable only over
  /// connections with the identity that created it. Constant from the first record on.
  std::string peer_identity;
  /// Constant from the first record on.
  ClientAccess access;
  /// Set before the connection is closed because `access` no longer applies.
  std::atomic<bool> is_access_outdated = false;
  /// It was accepted beyond a limit on connections. The core clears this if it knows the client.
  std::atomic<bool> is_over_limit = false;
  /// The state that the next record probably needs, for the transport to prefetch. Set while a
  /// record is delivered.
  std::array<MemoryRegion, 5> session_regions;

  /// Used only by the core.
  struct CoreState {
    std::shared_ptr<Session> last_session;  ///< Accessed only while a record is delivered.
    /// Of `access` in the root. Set by the first request, and saves each later one a cache miss.
    std::optional<AccessLevel> root_level;
    /// Of its latest CREATE_SESSION that failed with NFS4ERR_STALE_CLIENTID, or 0.
    std::atomic<uint64_t> stale_client_id = 0;
    std::mutex mutex;  ///< Guards the fields below.
    std::vector<std::weak_ptr<Session>> backchannel_sessions;
    std::weak_ptr<Client> latest_client;  ///< That it created or bound a backchannel for.
    bool is_disconnected = false;
  } core_state;
};

}  // namespace rangefs
