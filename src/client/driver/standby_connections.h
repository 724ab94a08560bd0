#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "client/driver/host_resolver.h"
#include "client/driver/server_greeting.h"
#include "wire/rpc.h"

namespace rangefs::client {

/// A client's idle connections to the standbys of one replica group. Each awaits the notice that
/// its member has become the primary, and then carries the client's session. A notice is only a
/// hint: without one, the client finds the new primary by its timeouts.
/// See journal/design/replication/standby-connections.md.
///
/// Not thread-safe, except `has_all_standbys`. Connects on a thread of its own.
class StandbyConnections {
 public:
  /// When `epoll` reports `event_data`, call `take_new_primary`.
  StandbyConnections(std::optional<TlsSettings> tls, int epoll, uint32_t event_data);
  ~StandbyConnections();

  /// The client's session now uses `server`.
  void set_primary(const ServerStream& server, TimePoint now);
  /// Closes the connections, and opens none before the next `set_primary`.
  void close_all();
  /// After `close_all`, waits for the end of an attempt to connect.
  void join_thread();

  /// When to call `connect_missing`, or the maximum.
  [[nodiscard]] TimePoint get_connect_time() const {
    return has_all_standbys_ ? TimePoint::max() : connect_time_;
  }
  /// Does not block. `endpoints` may include the primary's, and several for one member.
  void connect_missing(std::vector<Endpoint> endpoints, TimePoint now);
  /// Returns the connection of a member that serves a later epoch than the primary, if there is
  /// one.
  [[nodiscard]] std::optional<ServerStream> take_new_primary(TimePoint now);
  /// Whether any successor of the primary will send a notice.
  [[nodiscard]] bool has_all_standbys() const { return has_all_standbys_; }

 private:
  struct Standby {
    ServerStream server;
    RecordAssembler assembler;
  };
  using StandbyMap = std::map<std::string, Standby>;  // By member name.

  void schedule_connect(Duration interval, TimePoint now);
  void connect_standby(const Endpoint& endpoint);
  // These require the mutex.
  [[nodiscard]] bool is_missing(const std::string& member_name) const;
  Standby remove_standby(StandbyMap::iterator entry);
  void update_completeness();

  const int epoll_;
  const uint32_t event_data_;
  TimePoint connect_time_ = TimePoint::max();
  Duration connect_interval_{};
  std::atomic<bool> has_all_standbys_ = false;

  // Used by `thread_`.
  std::optional<TlsSettings> tls_;
  HostResolver resolver_;
  std::atomic<bool> is_connecting_ = false;

  std::mutex mutex_;
  std::string primary_name_;  ///< Empty while no connection is to be opened.
  MemberList primary_list_;
  StandbyMap standbys_;
  /// By endpoint: who has answered there since `set_primary`. An address can pass to another
  /// member.
  std::map<std::string, std::string> member_names_;

  std::thread thread_;
};

}  // namespace rangefs::client
