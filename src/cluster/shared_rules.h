#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "replication/driver/etcd_client.h"

namespace rangefs {

struct SharedRulesOptions {
  EtcdOptions etcd;
  std::string root_group;
  std::string group;
  std::string member_name;
  /// These run on the service's thread. Rules are TOML text, which is empty for none.
  std::function<std::string()> get_own_rules;
  std::function<bool()> is_primary;
  std::function<void(const std::string&)> on_rules_changed;
};

/// Carries the client rules of a namespace to all its servers, so that a server without rules of
/// its own is no way around them. The root group's primary publishes its rules in etcd. Only the
/// member that published them withdraws them, so a failover never does. Thread-safe.
class SharedRules {
 public:
  explicit SharedRules(SharedRulesOptions options);

  /// False until `on_rules_changed` has had the published rules. The member must not serve before.
  [[nodiscard]] bool are_rules_known() const { return are_rules_known_; }

 private:
  /// Returns the time until the next update.
  Duration update_rules();
  EtcdClient::Result<std::string> exchange_rules();

  const SharedRulesOptions options_;
  std::atomic<bool> are_rules_known_ = false;
  // Used by the thread.
  EtcdClient etcd_;
  std::string known_rules_;
  bool has_failed_ = false;
  std::jthread thread_;
};

}  // namespace rangefs
