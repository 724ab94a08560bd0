#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <tl/expected.hpp>

#include "replication/driver/block_repair.h"
#include "replication/driver/coordinator.h"
#include "replication/driver/log_sender.h"

namespace rangefs {

struct ReplicaNodeOptions {
  std::filesystem::path group_config_path;
  std::string node_name;
  std::filesystem::path data_directory;
  StoreOptions store_options;           ///< `role` and `on_failure` are replaced.
  std::filesystem::path store_id_file;  ///< See StoreIdFile.
};

/// `start_service` and `stop_service` alternate, on the node's thread.
struct ReplicaNodeHooks {
  /// Starts a new NFS server instance, which may send a message only while `may_reply` is true.
  /// Both arguments stay valid until `stop_service` returns.
  std::function<tl::expected<void, std::string>(LogStore& store, std::function<bool()> may_reply)>
      start_service;
  /// Precedes a switchover, while that instance still serves. On the caller's thread.
  std::function<void()> prepare_handover = [] {};
  /// That instance has sent its last reply before a switchover, and may still write to the store.
  std::function<void()> finish_handover = [] {};
  /// For the successor's `get_predecessor_rule_times`.
  std::function<std::vector<int64_t>()> get_rule_times = [] { return std::vector<int64_t>{}; };
  /// Destroys that instance. `may_reply` is already false and the store is already stopped.
  std::function<void()> stop_service;
  /// Whether that instance has everything from etcd that it needs to reply.
  std::function<bool()> is_service_ready = [] { return true; };
  /// The node cannot continue, and the process should exit. Runs on any thread; must not block.
  std::function<void(const std::string& message)> on_failure;
};

/// One member of a replica group: a standby, or the primary with its NFS service. Thread-safe.
class ReplicaNode {
 public:
  /// Loads the configuration, opens the data directory and binds the replication address.
  static tl::expected<std::unique_ptr<ReplicaNode>, std::string> start(ReplicaNodeOptions options,
                                                                       ReplicaNodeHooks hooks);
  ~ReplicaNode() { stop(); }

  /// Starts the threads and returns. No hook runs before this call.
  void run();
  /// A primary hands over first, if it can. Idempotent. Calls must not overlap.
  void stop();

  /// Hands over to the standby `successor` (if empty, to any), and returns the member that then
  /// serves. Fails if none does, or another one than a given `successor`.
  tl::expected<std::string, std::string> switch_over(const std::string& successor);
  [[nodiscard]] GroupStatus get_status() { return coordinator_->get_status(); }
  /// Whether this member or a reachable one is the primary and holds its lease.
  [[nodiscard]] bool is_group_serving();
  [[nodiscard]] MemberList get_member_list() { return coordinator_->get_member_list(); }
  /// The store of the primary, or of a standby that is in sync and reaches the primary.
  [[nodiscard]] IoResult<std::shared_ptr<StoreSlot::Reference>> acquire_current_store();
  /// Blocks until this member's log has every entry that was acknowledged before the call, as
  /// confirmed by a primary that holds its lease. Fails after three leases.
  [[nodiscard]] IoResult<> wait_for_acknowledged_entries();
  /// Replies to clients share the link with the log streams, and so explain a slow network.
  void record_reply(size_t byte_count) { coordinator_->record_reply(byte_count); }
  /// See `Coordinator::read_etcd_entries`.
  std::optional<std::vector<EtcdClient::Entry>> read_etcd_entries(std::vector<std::string> keys) {
    return coordinator_->read_etcd_entries(std::move(keys));
  }
  /// See the method of Coordinator.
  [[nodiscard]] std::vector<int64_t> get_predecessor_rule_times() {
    return coordinator_->get_predecessor_rule_times();
  }
  [[nodiscard]] ExitWatch& get_exit_watch() { return *exit_watch_; }
  [[nodiscard]] const GroupConfig& get_config() const { return config_; }

 private:
  ReplicaNode() = default;
  /// Steps down, and waits until the next epoch is claimed.
  tl::expected<void, std::string> hand_over(const std::string& successor);
  /// Returns whether the role of `epoch` is ending. Otherwise etcd has not accepted the claim yet.
  bool claim_for_successor(Epoch epoch, const std::string& successor, Duration timeout);
  IoResult<> wait_for_commit(LogPosition position, const std::stop_token& stop_token);
  void run_roles(const std::stop_token& stop_token);
  /// Stores the GroupProgress, and lowers the lease once that of the previous process has ended.
  void update_member_record(const std::stop_token& stop_token);
  IoResult<> run_primary(Epoch epoch, const std::stop_token& stop_token);
  /// Returns when `stop_token` is stopped. Steps down if `store` stops accepting writes or
  /// answering reads meanwhile, or if the service waits for an unreachable etcd.
  void watch_primary_store(LogStore& store, const std::stop_token& stop_token);
  void serve_standby(const std::shared_ptr<Channel>& channel, const Hello& hello);

  GroupConfig config_;
  std::filesystem::path config_path_;
  std::string name_;
  ReplicaNodeHooks hooks_;
  UniqueFd listener_;
  std::unique_ptr<ReplicaDisk> disk_;
  std::unique_ptr<ExitWatch> exit_watch_;
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<PeerNetwork> network_;
  std::unique_ptr<RepairClient> repair_client_;

  std::mutex mutex_;
  std::shared_ptr<LogSender> sender_;
  std::string successor_;
  std::atomic<bool> is_stopping_ = false;
  std::stop_source network_stop_source_;  ///< Stopped once no heartbeat can arrive.
  std::jthread role_thread_;
  std::jthread record_thread_;
};

}  // namespace rangefs
