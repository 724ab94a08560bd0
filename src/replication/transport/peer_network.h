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

  /// Does not block. Replaces a heartbeat for the same recipient that is not yet sent.
  void post_heartbeat(Heartbeat heartbeat);
  /// Calls `open_peer_channel` with the names of this group and member in `hello`.
  NetResult<std::shared_ptr<Channel>> open_channel(Hello hello) const;

 private:
  struct Outbox {
    std::optional<Heartbeat> heartbeat;
    std::condition_variable_any condition;
  };
  struct Connection {
    std::shared_ptr<Channel> channel;
    std::atomic<bool> is_authenticated = false;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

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
  std::mutex mutex_;
  std::map<std::string, Outbox> outboxes_;
  std::vector<std::jthread> threads_;
};

}  // namespace rangefs
