#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "admin/health.h"
#include "cluster/rule_publication.h"
#include "etcd/etcd_client.h"
#include "storage/recovery_store.h"

namespace rangefs {

/// The last publications that a data directory has seen.
struct SavedRules {
  uint32_t format_version = 1;
  RulePublication own_group;
  RulePublication root_group;  ///< Unused in the root group.
  /// Whether `own_group` came from this directory, and not only from a member of the same name.
  bool is_publisher = false;

  bool operator==(const SavedRules&) const = default;
  /// The rules for a server that has none of its own.
  [[nodiscard]] const std::string& get_inherited_rules() const {
    return own_group.rules.empty() ? root_group.rules : own_group.rules;
  }
};

tl::expected<SavedRules, std::string> read_saved_rules(const std::filesystem::path& data_directory);

struct SharedRulesOptions {
  EtcdOptions etcd;
  std::string root_group;
  std::string group;
  std::string member_name;
  std::filesystem::path data_directory;
  /// These run on the service's thread. Rules are TOML text, which is empty for none.
  std::function<std::string()> get_own_rules;
  std::function<bool()> is_primary;
  std::function<void(const std::string&)> on_rules_changed;
  /// If set, runs after each exchange of the rules, and before they are applied.
  std::function<EtcdClient::Result<void>(EtcdClient&, bool is_primary)> update_mount_hosts;
};

/// Carries the client rules of a group to all its members, and those of the root group to all
/// groups, so that a server without rules of its own is no way around them. They pass through etcd,
/// and every member restores them there from its disk. Only the member that published them
/// withdraws them. Thread-safe.
class SharedRules {
 public:
  /// The caller has applied the inherited rules of `saved`.
  SharedRules(SharedRulesOptions options, SavedRules saved);

  /// False until `on_rules_changed` has had the published rules. The member must not serve before.
  [[nodiscard]] bool are_rules_known() const { return are_rules_known_; }
  /// The keys for `confirm_rules`.
  [[nodiscard]] std::vector<std::string> list_keys() const;
  /// Call it before a takeover, with a read of those keys that began after the election, if one has
  /// succeeded. Unless it shows the applied rules, they are unknown until a later exchange.
  /// Without the read, the `get_applied_times` of a primary that has handed over take its place:
  /// that primary would have kept serving with those rules.
  void confirm_rules(const std::optional<std::vector<EtcdClient::Entry>>& entries,
                     const std::vector<int64_t>& predecessor_times_us);
  /// The `time_us` of the applied publications. Empty unless `are_rules_known`.
  [[nodiscard]] std::vector<int64_t> get_applied_times() const;
  /// Call it before a takeover. The previous primary may have left rules in `store` that etcd
  /// lacks. `store` must stay valid until `detach_store` returns.
  void attach_store(RecoveryStore& store);
  void detach_store();
  /// Call it before `get_own_rules` returns `own_rules`, and before they are enforced. A primary
  /// puts them into its store, and waits up to 2 s for the commit.
  void replicate_own_rules(const std::string& own_rules);
  /// Blocks until another server has saved this member's current rules, if they are the shared
  /// ones. Fails after a timeout.
  tl::expected<void, std::string> wait_until_copied();
  void check_health(Health& health) const;

 private:
  /// Returns the time until the next update.
  Duration update_rules();
  /// Returns this member's own rules for one update, and adopts later ones from the store.
  std::string begin_update();
  /// Replaces `known` and the value in etcd with the latest publication of `group`.
  EtcdClient::Result<void> exchange_rules(const std::string& group, RulePublication& known,
                                          const std::string& own_rules);
  /// After a failed exchange on the primary: puts changed `own_rules` into the store.
  void store_own_rules(const std::string& own_rules);
  /// Tells the publisher that this member has saved `publication`.
  void report_copy(const std::string& group, const RulePublication& publication);
  /// `own_rules` are those from before the last exchange, whose result is saved.
  void exchange_copy_reports(const std::string& own_rules);
  /// Requires `mutex_`.
  [[nodiscard]] std::string describe_missing_copy() const;

  const SharedRulesOptions options_;
  std::atomic<bool> are_rules_known_ = false;
  mutable std::mutex mutex_;
  std::condition_variable copy_changed_;
  /// The own rules, if they need no further copy. Written by the thread, under `mutex_`.
  std::optional<std::string> copied_rules_;
  std::string update_error_;  ///< Of the latest update, or empty. Under `mutex_`.
  /// The `time_us` of the applied publications, in the order of `list_keys`. Under `mutex_`.
  std::array<int64_t, 2> applied_times_us_{};
  bool is_update_outdated_ = false;  ///< It began before `confirm_rules` failed. Under `mutex_`.
  RecoveryStore* store_ = nullptr;   ///< Under `mutex_`.
  RulePublication stored_;           ///< The latest one in `store_`. Under `mutex_`.
  /// The latest from `replicate_own_rules`. A successor can publish it, so it outlives `store_`.
  /// Under `mutex_`.
  RulePublication replicated_;
  /// `known_` as of the last update. Under `mutex_`.
  SavedRules last_known_;
  /// From `replicate_own_rules` until `get_own_rules` returns them. Under `mutex_`.
  std::optional<std::string> next_own_rules_;
  // Used by the thread.
  std::map<std::string, int64_t> copied_times_us_;  ///< By group: the last report sent or seen.
  EtcdClient etcd_;
  SavedRules known_;
  SavedRules saved_;
  bool has_mount_host_update_failed_ = false;
  std::jthread thread_;
};

}  // namespace rangefs
