#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>
#include <utility>
#include <vector>

#include "admin/admin_request.h"
#include "admin/health.h"
#include "net/local_peer.h"
#include "state/nfs_server.h"

namespace rangefs {

class ServerSlot;
struct AdminOptions {
  /// Receives admin.sock (mode 0600) and audit.log. The caller must hold this directory
  /// exclusively, because an existing admin.sock is replaced.
  std::filesystem::path data_directory;
  /// The read-only HTTP listener: /metrics, /health and the live page. Empty disables it.
  std::string monitor_host;
  uint16_t monitor_port = 0;  ///< 0 selects a free port.
};

/// Administration socket, monitoring listener and audit log of one server process. It owns its
/// threads, and outlives the NfsServer instances of the process. Thread-safe.
///
/// Registered functions run on its threads until `stop` returns.
class AdminService {
 public:
  /// Fails with a message if a socket cannot be bound.
  static tl::expected<std::unique_ptr<AdminService>, std::string> start(
      const AdminOptions& options);
  ~AdminService();

  /// Closes the sockets, waits for running handlers and flushes the audit log. Idempotent.
  void stop();

  /// For NfsServerOptions::observer. Valid until destruction.
  [[nodiscard]] ServerObserver& get_observer();
  /// 0 if the monitoring listener is disabled.
  [[nodiscard]] uint16_t get_monitor_port() const;

  /// `server` and `store` must stay valid until `detach_server` returns. While none is attached
  /// (on a standby), commands about protocol state fail and /health/primary answers 503.
  /// It also answers 503 while `may_reply`, if that is set, returns false.
  void attach_server(NfsServer& server, Store& store, std::function<bool()> may_reply = {});
  /// Waits for the built-in commands that are using the server, which never block on I/O. May be
  /// called from a registered handler.
  void detach_server();
  [[nodiscard]] const ServerSlot& get_server_slot() const;
  /// For a command that copies the store. After a restart, blocks until no client can still resend
  /// an unstable write that others have seen. Returns at once if no server is attached.
  [[nodiscard]] tl::expected<void, std::string> wait_for_resent_writes(
      const AdminRequest& request, const std::stop_token& stop_token = {}) const;

  /// Adds or replaces a command. `add_admin_subcommand` declares its command line.
  void add_command(const std::string& name, AdminAccess access, AdminHandler handler);
  /// `collect` runs for each scrape.
  void add_metrics(std::function<std::vector<MetricSample>()> collect);
  /// `check` returns a description of a problem, which makes /health answer 503, or nothing.
  void add_health_check(std::function<std::optional<std::string>()> check);
  /// `source` adds any number of problems and warnings.
  void add_health_source(std::function<void(Health&)> source);
  /// `check` tells whether the monitoring listener shows names to a user of this host or, without
  /// a value, to another host. By default it shows them to all.
  void set_viewer_check(std::function<bool(const std::optional<LocalPeer>&)> check);
  /// Returns at once. `name` must be a literal. The paths of `file_ids` become the member "files".
  void append_audit_event(const char* name, const AdminJson& details,
                          std::vector<FileId> file_ids = {});

 private:
  class Implementation;
  explicit AdminService(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rangefs
