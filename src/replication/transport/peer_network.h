#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <thread>

#include "net/throttled_log.h"
#include "replication/transport/channel.h"
#include "replication/transport/group_config.h"

namespace rangefs {

/// Connects, authenticates and sends `hello`. Each step takes at most `timeout`.
NetResult<std::shared_ptr<Channel>> open_peer_channel(const Endpoint& address,
                                                      const TlsContext& context, const Hello& hello,
                                                      Duration timeout);

/// The authenticated connections of one member. Heartbeats have their own connection in each
/// direction, so they never queue behind the log. Thread-safe.
class PeerNetwork {
 public:
  /// All run on the thread of the incoming connection.
  struct Handlers {
    /// Whether a sender that the configuration lacks may connect.
    std::function<bool(const std::string&)> is_member = [](const std::string&) { return false; };
    std::function<void(const Heartbeat&)> receive_heartbeat;
    std::function<void(const std::string& sender, const ExitNotice&)> receive_exit_notice;
    /// Gets the name of a member whose connection is refused because of its version.
    std::function<void(const std::string&)> record_unsupported_member;
    /// Returns when the channel fails. It is shut down by the destructor at the latest.
    std::function<void(const std::shared_ptr<Channel>&, const Hello&)> serve_standby;
    std::function<void(Channel&)> serve_repairs;  ///< Returns as `serve_standby` does.
  };

  /// `config` must outlive this object.
  PeerNetwork(const GroupConfig& config, std::string name, UniqueFd listener, Handlers handlers);
  ~PeerNetwork();

  /// Does not block. Replaces a heartbeat for the same recipient that is not yet sent. Drops one
  /// for an unconfigured member that has not told its address.
  void post_heartbeat(Heartbeat heartbeat);
  /// Calls `open_peer_channel` with the names of this group and member in `hello`.
  NetResult<std::shared_ptr<Channel>> open_channel(Hello hello) const;

 private:
  struct Outbox {
    Endpoint address;
    /// If not empty, each connection for heartbeats takes the next one as `address`.
    std::vector<Endpoint> candidate_addresses;
    /// From the last successful lookup of `address`.
    mutable std::vector<SocketAddress> resolved_addresses;
    std::optional<Heartbeat> heartbeat;
    std::condition_variable_any condition;
    std::jthread thread;
  };
  struct Connection {
    std::shared_ptr<Channel> channel;
    std::string peer_host;
    std::atomic<bool> is_authenticated = false;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  /// Starts the thread for `name` unless it has one.
  void add_outbox(const std::string& name, const Endpoint& address);
  /// Finds the address of a sender that the configuration lacks.
  void record_sender_address(const Heartbeat& heartbeat, const std::string& peer_host);
  void record_unconfigured_hosts(const std::vector<std::string>& nfs_addresses);
  void send_heartbeats(const std::stop_token& stop_token, const std::string& recipient);
  void accept_connections(const std::stop_token& stop_token);
  NetResult<void> serve_connection(Connection& connection);

  const GroupConfig& config_;
  const std::string name_;
  const UniqueFd listener_;
  const Handlers handlers_;
  const TlsContext client_context_;
  const TlsContext server_context_;
  ThrottledLog rejection_warning_;
  mutable std::mutex mutex_;
  std::map<std::string, Outbox> outboxes_;
  std::vector<std::string> unconfigured_hosts_;  ///< From the last primary that listed any.
  std::jthread accept_thread_;
};

}  // namespace rangefs
