#pragma once

#include <thread>

#include "access/access_control.h"
#include "admin/admin_service.h"
#include "admin/admin_socket.h"
#include "cli/serve_config.h"

namespace rangefs {

/// Keeps the server's access policy current: reloads it, follows the host's user database, closes
/// connections whose certificates expire, and reports to health, the metrics and the audit log.
/// Thread-safe.
class AccessService {
 public:
  using ConfigLoader = std::function<tl::expected<ServeConfig, std::string>()>;
  using CopyWaiter = std::function<tl::expected<void, std::string>()>;
  using RuleReplicator = std::function<void(const std::string& rule_text)>;

  /// Registers the command "reload". `admin` must be stopped before this object is destroyed.
  AccessService(const ServeConfig& config, ConfigLoader load_config, AdminService& admin);

  [[nodiscard]] const std::shared_ptr<AccessControl>& get_control() const { return control_; }
  /// Valid in this process only.
  [[nodiscard]] Endpoint get_administrator_endpoint() const {
    return {.unix_path = socket_directory_.get_path(kAdminNfsSocketName)};
  }
  /// Reads the settings and the files that they name. After an error nothing has changed.
  AdminResult reload_policy();

  /// This server's own rules as TOML; empty if it has none.
  [[nodiscard]] std::string get_own_rule_text() const;
  /// Sets the rules that apply while this server has none of its own. Invalid ones admit nobody.
  void inherit_rules(const std::string& rule_text);
  /// The command "reload" then ends with `wait_for_copy`, which fails unless the shared rules
  /// survive the loss of this server.
  void set_copy_waiter(CopyWaiter wait_for_copy);
  /// Each reload then calls `replicate_rules` before it enforces the rules.
  void set_rule_replicator(RuleReplicator replicate_rules);

 private:
  AdminResult run_reload_command();
  /// Requires `mutex_`.
  [[nodiscard]] AccessPolicy combine_policies() const;
  /// Applies the current settings with the current accounts, unless both are in effect already.
  /// Releases `lock`, which holds `mutex_`, while it reads the user database. Returns the number of
  /// connections closed.
  size_t apply_policy(std::unique_lock<std::mutex>& lock);
  /// Returns the time until the next refresh.
  Duration refresh_accounts();
  /// Requires `mutex_`. Withdraws the rights that a blocked lookup can no longer confirm.
  void expire_accounts();
  void check_health(Health& health) const;
  [[nodiscard]] std::vector<MetricSample> collect_metrics() const;
  [[nodiscard]] std::vector<Expiry> list_expiries() const;

  const ConfigLoader load_config_;
  AdminService& admin_;
  const std::map<std::string, std::string> fixed_settings_;
  const std::string mount_socket_path_;
  const bool has_mount_;
  const AdminSocketPath socket_directory_;
  const std::shared_ptr<AccessControl> control_;

  std::mutex reload_mutex_;         ///< Precedes `mutex_`.
  RuleReplicator replicate_rules_;  ///< Under `reload_mutex_`.
  mutable std::mutex mutex_;        ///< Guards the next members.
  AccessPolicy own_policy_;
  std::string own_rule_text_;
  ClientRules inherited_rules_;
  uint64_t settings_version_ = 1;  ///< Counts the changes of `combine_policies`.
  uint64_t applied_version_ = 0;
  std::vector<std::string> account_warnings_;
  TimePoint account_read_time_;  ///< When the lookup of the accounts in effect began.
  size_t lookup_count_ = 0;      ///< The threads that read the user database.
  std::atomic<TimePoint> lookup_progress_time_;
  uint64_t expired_version_ = 0;  ///< Of the settings in effect without the database, or 0.
  std::string inheritance_error_;
  std::string inheritance_warning_;
  std::string reload_warning_;
  CopyWaiter wait_for_copy_;

  std::jthread expiry_thread_;
  std::jthread account_thread_;
};

}  // namespace rangefs
