#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cluster/volume_map.h"
#include "replication/driver/group_config.h"
#include "state/nfs_server.h"

namespace rangefs {

struct VolumeServiceOptions {
  GroupConfig group;
  std::string member_name;
  /// This member's monitoring listener, for cluster-wide administration.
  std::optional<Endpoint> monitor;
  /// If set, runs once on the service's thread with the root group's NFS addresses, when known.
  std::function<void(const std::vector<std::string>&)> on_root_addresses;
};

/// Keeps one group member and the volume map in step, on its own thread: registers the member, and
/// on a primary creates volumes and updates referrals. No request waits for it, and while etcd is
/// unavailable the last map stays in force. Thread-safe.
class VolumeService {
 public:
  explicit VolumeService(VolumeServiceOptions options);

  /// `server` and `store` must stay valid until `detach_server` returns. Neither call waits for
  /// etcd.
  void attach_server(NfsServer& server, Store& store);
  void detach_server();

 private:
  void run_updates(const std::stop_token& stop_token);
  ClusterResult<> update_entries(VolumeMap& map);
  void advance_volume(VolumeEntry& volume);
  void publish_map(VolumeMap map);

  VolumeServiceOptions options_;
  std::vector<std::string> nfs_addresses_;  ///< Resolved on the service's thread.

  std::mutex mutex_;
  NfsServer* server_ = nullptr;
  Store* store_ = nullptr;
  TimePoint visibility_time_;  // From then on, every client sees the directories created so far.
  VolumeMap map_;
  /// By stored volume ID: the position that must be durable before the volume's state advances.
  std::map<uint32_t, LogPosition> creation_positions_;

  std::jthread thread_;
};

}  // namespace rangefs
