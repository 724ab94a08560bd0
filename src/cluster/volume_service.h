#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "cluster/fence_service.h"
#include "cluster/referral_addresses.h"
#include "cluster/volume_map.h"
#include "cluster/volume_root_finder.h"
#include "replication/transport/group_config.h"
#include "state/nfs_server.h"
#include "storage/log_store.h"

namespace rangefs {

struct VolumeServiceOptions {
  GroupConfig group;
  std::string member_name;
  /// This member's monitoring listener, for cluster-wide administration.
  std::optional<Endpoint> monitor;
  /// If set, runs once on the service's thread with the root group's NFS addresses, when known.
  std::function<void(const std::vector<std::string>&)> on_root_addresses;
  /// Whether referrals also have host names, which clients need to verify a TLS certificate.
  /// Runs on the service's thread.
  std::function<bool()> has_tls_certificate = [] { return false; };
  /// A replaced primary keeps its server while its disk stalls, and must not change the map.
  std::function<bool()> has_lease = [] { return true; };
};

/// Keeps one group member and the volume map in step, on its own thread: registers the member, and
/// on a primary creates volumes and updates referrals. While etcd is
/// unavailable the last map stays in force. Thread-safe.
class VolumeService {
 public:
  explicit VolumeService(VolumeServiceOptions options);

  /// `server` and `store` must stay valid until `detach_server` returns. Neither call waits for
  /// etcd.
  void attach_server(NfsServer& server, LogStore& store);
  void detach_server();
  /// False until the attached server has the volumes of the map. It must not serve before: a
  /// restored store may have another directory at the path of a volume.
  [[nodiscard]] bool is_map_applied() const { return is_map_applied_; }
  /// The paths of this group's active volumes.
  std::vector<std::string> list_local_paths();
  DrainExchange& get_drains() { return fences_.get_drains(); }
  /// On a primary: the volumes that its store has, or refers to, and that the map lacks.
  std::vector<std::string> list_lost_volumes();

 private:
  void run_updates(const std::stop_token& stop_token);
  ClusterResult<> update_entries(VolumeMap& map);
  /// By path: the groups of the volumes that this store knows, and that are not active in `map`.
  std::map<std::string, std::string> find_lost_volumes(const VolumeMap& map);
  void advance_volume(VolumeMap& map, VolumeEntry& volume);
  void check_active_volume(VolumeEntry& volume);
  void record_directory_change();
  void update_parents(VolumeMap& map);
  /// Tells the root group and `add-volume` what this group enforces, once a failover would keep it.
  void confirm_applied_map(VolumeMap& map);
  [[nodiscard]] uint64_t get_applied_parents_version() const;
  /// Stores the parents to enforce, and returns them.
  VolumeParents store_parents(bool are_complete);
  /// `attachment_count` is from before `map` was read.
  void publish_map(VolumeMap map, uint64_t attachment_count);
  void apply_map();
  [[nodiscard]] bool is_root_group() const {
    return options_.group.name == options_.group.root_group;
  }

  VolumeServiceOptions options_;
  ReferralAddresses addresses_;  ///< Used on the service's thread.
  FenceService fences_;
  std::atomic<bool> is_map_applied_ = false;

  std::mutex mutex_;
  NfsServer* server_ = nullptr;
  LogStore* store_ = nullptr;
  std::optional<VolumeRootFinder> root_finder_;  ///< Of `store_`.
  TimePoint visibility_time_;  // From then on, every client sees the directories created so far.
  std::optional<VolumeMap> map_;
  std::set<std::string> withheld_paths_;  ///< By the latest `apply_map`.
  std::set<FileId> abandoned_root_ids_;   ///< Likewise.
  uint64_t attachment_count_ = 0;
  /// `map_` was read after the server was attached, so it has all that an earlier primary
  /// confirmed.
  bool is_map_current_ = false;
  std::condition_variable_any server_attached_;
  /// The position that must be durable before a volume's state advances.
  LogPosition creation_position_{};
  /// By path: the stored volume IDs of the directories that wait for that position.
  std::map<std::string, uint32_t> pending_volume_ids_;
  /// By path: the roots that this primary has created, of volumes that it has not seen active.
  std::map<std::string, FileId> unused_root_ids_;

  std::jthread thread_;
};

}  // namespace rangefs
