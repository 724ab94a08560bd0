#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "base/unique_fd.h"
#include "server/transport_context.h"

namespace rangefs {

struct AcceptedSocket;
class ConnectionSet;
class EventLoop;

/// ONC RPC over TCP and Unix sockets: the listeners, the event loops, and one more thread that
/// accepts connections, and calls `advance_time` and checks the loops every `kTickInterval`.
class Transport {
 public:
  /// `handler` must stay valid until `stop` returns.
  static NetResult<std::unique_ptr<Transport>> start(TransportOptions options,
                                                     RecordHandler& handler);
  /// The same, but without the Unix sockets until `promote`.
  static NetResult<std::unique_ptr<Transport>> start_standby(TransportOptions options,
                                                             RecordHandler& handler);
  /// No call of a connection's methods may be in progress on another thread.
  ~Transport();

  /// Passes the events of all connections to `handler` from now on, and listens on every endpoint.
  /// Both handlers must stay valid until `stop` returns.
  NetResult<void> promote(RecordHandler& handler);

  /// Closes the listeners and connections and joins the threads. Idempotent. Other threads may
  /// still call the methods of the connections, which do nothing.
  void stop();

  /// The bound addresses, in the order of `listen_endpoints`.
  [[nodiscard]] const std::vector<Endpoint>& get_endpoints() const { return endpoints_; }
  [[nodiscard]] const TransportStatistics& get_statistics() const { return context_.statistics; }

 private:
  Transport(TransportOptions options, RecordHandler& handler);

  NetResult<void> open_listeners(bool includes_unix_sockets);
  NetResult<void> start_loops();
  NetResult<void> start_acceptor();
  void run_acceptor(const std::stop_token& stop_token);
  [[nodiscard]] bool has_handshake_backlog() const;
  void check_loops(size_t tick_count, TimePoint now);
  ConnectionSet& select_set(const AcceptedSocket& accepted);
  bool accept_connections(int listener);

  TransportContext context_;
  UniqueFd acceptor_wakeup_;
  std::vector<UniqueFd> listeners_;  ///< Indexed like `listen_endpoints`. Some may not be open.
  std::vector<Endpoint> endpoints_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::jthread acceptor_;
};

}  // namespace rangefs
