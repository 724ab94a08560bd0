#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "admin/admin_service.h"
#include "cli/access_service.h"
#include "cli/exit_notifier.h"
#include "cli/host_witness_file.h"
#include "cli/mount_supervisor.h"
#include "cli/nfs_service.h"
#include "cli/serve_config.h"
#include "cli/store_monitor.h"
#include "cluster/shared_rules.h"
#include "cluster/volume_service.h"
#include "replication/driver/replica_node.h"
#include "server/standby_listener.h"

namespace rangefs {

/// The components of a `rangefs serve` process, started and stopped in dependency order.
/// A failure of the store logs its cause and exits the process with code 1.
class ServerDaemon {
 public:
  ServerDaemon(ServeConfig config, AccessService::ConfigLoader load_config);
  /// Stops whatever has started.
  ~ServerDaemon();

  tl::expected<void, std::string> start();
  /// Precondition: `start` has succeeded. An error is logged.
  void reload_settings() { static_cast<void>(access_->reload_policy()); }
  /// Whether the next member may be restarted: this one is in sync, or a single server. Also true
  /// once the group has been unavailable for a while, because it may await members that are started
  /// only after this one is ready. Precondition: `start` has succeeded.
  [[nodiscard]] bool poll_readiness();
  /// Ends supervision of the mount, which keeps running unless `should_unmount` is set and no
  /// program is using it.
  void release_mount(bool should_unmount);

 private:
  tl::expected<void, std::string> start_single_server();
  tl::expected<void, std::string> start_group_member();
  tl::expected<void, std::string> start_admin();
  tl::expected<void, std::string> start_mount(const std::vector<std::string>& addresses);
  std::unique_ptr<MountSupervisor> take_mount();
  tl::expected<void, std::string> start_service(LogStore& store, std::function<bool()> may_reply);
  /// Only for a group member.
  [[nodiscard]] bool is_service_ready() const;
  void trim_reclaim_bounds();
  void stop_service();
  IoResult<std::shared_ptr<StoreSlot::Reference>> acquire_current_store();
  std::vector<MetricSample> collect_metrics();
  std::optional<std::string> check_health();

  ServeConfig config_;
  const AccessService::ConfigLoader load_config_;
  StoreMonitor store_monitor_;
  std::unique_ptr<HostWitnessFile> host_witness_;  ///< Can be null.
  std::unique_ptr<LogStore> store_;  ///< Null in a group, where `node_` owns the store.
  std::unique_ptr<StandbyListener> standby_listener_;
  std::unique_ptr<ReplicaNode> node_;
  std::optional<ExitNotifier> exit_notifier_;
  StoreSlot serving_slot_;
  std::unique_ptr<AdminService> admin_;
  std::unique_ptr<AccessService> access_;
  std::mutex service_mutex_;  ///< Guards `service_` against the threads of `admin_`.
  std::unique_ptr<NfsService> service_;
  std::mutex mount_mutex_;  ///< Guards the next two members against the thread of `volumes_`.
  std::unique_ptr<MountSupervisor> mount_;
  bool is_stopping_ = false;
  std::unique_ptr<VolumeService> volumes_;
  std::optional<TimePoint> unavailability_start_time_;  ///< For `poll_readiness`.
  SavedRules saved_rules_;                              ///< As they were at the start.
  std::unique_ptr<SharedRules> shared_rules_;           ///< Null for a single server.
  std::mutex trim_mutex_;
  std::future<void> trim_task_;  ///< Last, so that it ends before what it uses.
};

}  // namespace rangefs
