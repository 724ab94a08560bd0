#pragma once

#include <memory>
#include <string>
#include <tl/expected.hpp>

#include "server/transport.h"
#include "state/nfs_server.h"
#include "storage/log_store.h"

namespace rangefs {

/// One server instance: the protocol core and its transport, over a store.
class NfsService final : private RecordHandler {
 public:
  /// `store` must outlive the service. Supplies `options.fill_random`.
  NfsService(LogStore& store, NfsServerOptions options);
  /// Closes every connection and stops the store. Clients reclaim from the next instance.
  ~NfsService() override;

  /// Call exactly one of these two. The second takes over a standby's connections.
  NetResult<void> start_transport(TransportOptions options);
  NetResult<void> promote_transport(std::unique_ptr<Transport> transport);

  NfsServer& get_server() { return server_; }
  LogStore& get_store() { return store_; }
  [[nodiscard]] const Transport& get_transport() const { return *transport_; }

 private:
  void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                     TimePoint now) override;
  void handle_disconnect(const std::shared_ptr<Connection>& connection) override;
  void advance_time(TimePoint now) override;
  void record_delayed_request(Connection& connection) override {
    server_.record_delayed_request(connection);
  }
  void record_handshake_backlog() override { server_.record_handshake_backlog(); }
  void record_refused_connection(std::string_view peer_address) override {
    server_.record_refused_connection(peer_address);
  }
  [[nodiscard]] bool may_reply() const override { return !may_reply_ || may_reply_(); }

  LogStore& store_;
  const std::function<bool()> may_reply_;
  std::unique_ptr<Transport> transport_;  ///< Outlives `server_`, which holds its connections.
  NfsServer server_;
};

}  // namespace rangefs
