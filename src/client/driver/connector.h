#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <vector>

#include "client/driver/group_addresses.h"
#include "client/driver/host_resolver.h"
#include "client/driver/server_greeting.h"
#include "client/driver/store_selection.h"
#include "rangefs/error.h"

namespace rangefs::client {

/// Finds the member of a replica group that is serving, also at an address that only another
/// member names. One thread at a time may call `connect`.
class Connector {
 public:
  Connector(std::vector<Endpoint> endpoints, std::optional<TlsSettings> tls);

  /// Tries the endpoints in turn, with backoff, until one answers. With several endpoints it starts
  /// after the one last connected. Fails at `deadline`, after `cancel`, or, if there is a
  /// deadline, once every endpoint has given a TLS error. A client with no state to reclaim backs
  /// off further from a server that seems overloaded. `on_protocol_error` gets each distinct TLS
  /// error that is retried. `on_long_outage` runs once the outage is longer than a failover, and
  /// then repeatedly: at that interval with `has_state`, and otherwise with backoff.
  /// `on_withdrawal` runs whenever a member calls the client's certificate revoked, or the one last
  /// connected refuses it. Any other refusal may be that member's wrong setting.
  [[nodiscard]] Result<ServerStream> connect(
      TimePoint deadline, bool has_state,
      const std::function<void(const std::string&)>& on_protocol_error = {},
      const std::function<void()>& on_long_outage = {},
      const std::function<void()>& on_withdrawal = {});
  /// The first `connect` to addresses that come without a store ID. It takes the store from a
  /// StoreSelection, and expects that one from then on.
  [[nodiscard]] Result<ServerStream> connect_and_select_store(TimePoint deadline);
  /// Until `time`, `connect` tries only the other endpoints, if there are any. An attempt at a
  /// silent server would delay them by its whole timeout. Thread-safe.
  void skip_last_endpoint_until(TimePoint time) { skip_end_time_ = time; }
  /// The next `connect` starts at the endpoint last connected, because that connection did not
  /// fail. Must not be called during a `connect`.
  void prefer_last_endpoint() { next_index_ = last_index_.load(); }
  /// Takes the place of a `connect` that has found `server`, and makes every `connect` fail until
  /// `resume`. Returns false instead if the caller should connect again, because a configured Unix
  /// socket may lead to the same server. Both are thread-safe.
  [[nodiscard]] bool adopt_server(const ServerStream& server);
  void resume();
  /// Thread-safe and final.
  void cancel();

  /// The configured endpoints. Thread-safe.
  [[nodiscard]] std::vector<Endpoint> get_endpoints();
  /// Those and the learned ones. Thread-safe.
  [[nodiscard]] std::vector<Endpoint> list_candidates();
  /// `endpoints` must not be empty. Thread-safe.
  void replace_endpoints(std::vector<Endpoint> endpoints);
  /// See `GroupAddresses::expire_configured`. Thread-safe.
  void expire_endpoints();
  /// See `GroupAddresses::set_expected_store_id`. Both are thread-safe.
  void set_expected_store_id(std::string store_id);
  [[nodiscard]] std::string get_expected_store_id();

 private:
  /// Fails unless the server is the group's primary, or a server at a configured address that has
  /// no member list.
  NetResult<ServerStream> open_stream(const Endpoint& endpoint, NetResult<UniqueFd> socket,
                                      TimePoint deadline);
  /// `greet_server`, which `cancel` interrupts.
  NetResult<ServerStream> greet_interruptibly(const Endpoint& endpoint, UniqueFd socket,
                                              TimePoint deadline);
  /// Asks the configured addresses until `selection_` is decided.
  void complete_selection(TimePoint deadline);
  /// The index of a configured Unix socket that may lead to the server at `endpoint`. Requires the
  /// mutex.
  [[nodiscard]] std::optional<size_t> find_preferred_socket(const Endpoint& endpoint) const;
  ServerStream prefer_unix_socket(ServerStream server);
  /// Returns false if cancelled or suspended.
  bool sleep_for(Duration duration);

  std::optional<TlsSettings> tls_;
  HostResolver resolver_;
  std::optional<StoreSelection> selection_;  // During `connect_and_select_store`.
  bool has_selected_store_ = false;
  std::atomic<size_t> next_index_ = 0;
  TimePoint last_connect_time_;
  std::atomic<size_t> last_index_ = 0;
  std::atomic<TimePoint> skip_end_time_;

  std::mutex mutex_;
  GroupAddresses addresses_;
  std::condition_variable cancellation_;
  UniqueFd greeting_socket_;  // A duplicate, for `cancel`.
  std::atomic<bool> is_cancelled_ = false;
  bool is_suspended_ = false;
};

}  // namespace rangefs::client
