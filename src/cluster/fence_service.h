#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "cluster/volume_map.h"
#include "replication/transport/group_config.h"
#include "state/nfs_server.h"

namespace rangefs {

struct GroupFences {
  uint64_t version = 0;
  std::vector<uint64_t> fence_ids;
  /// By group: the version of its fences that this group has stored durably.
  std::map<std::string, uint64_t> applied_versions;
  bool operator==(const GroupFences&) const = default;
};

/// By group. One that is absent runs a release without fences, so nobody waits for it.
using FenceTable = std::map<std::string, GroupFences>;

/// Carries the fences of Linux kernel clients (state/linux_compat/fences.h) from the group that
/// owns them to all others, and the confirmations back, on its own thread. They pass through one
/// FenceTable in etcd, which only primaries change, and which they restore from their stores.
/// Thread-safe.
class FenceService {
 public:
  /// `has_lease` runs on the service's thread, and tells whether this member may act as primary.
  FenceService(const GroupConfig& group, std::function<bool()> has_lease);

  /// `server` and `store` must stay valid until `detach_server` returns. No call waits for etcd.
  void attach_server(NfsServer& server, Store& store);
  void detach_server();
  /// Takes the peer groups from `map`. The attached server must not serve before the first call.
  void apply_map(const VolumeMap& map);

 private:
  struct Import {
    uint64_t version = 0;
    LogPosition position = 0;
  };

  /// Returns the time until the next update.
  Duration update_fences();
  /// Returns whether a confirmation in either direction is outstanding.
  ClusterResult<bool> update_table();
  /// Applies the other groups' entries to the server, and updates this group's. Returns as
  /// `update_table`.
  bool exchange_fences(FenceTable& table);

  const std::string group_;
  const std::string root_group_;
  const std::function<bool()> has_lease_;

  std::mutex mutex_;
  NfsServer* server_ = nullptr;
  Store* store_ = nullptr;
  /// The other groups in which a client can change files. Empty while no server is attached.
  std::set<std::string> peer_groups_;
  std::map<std::string, Import> imports_;  ///< By group, into the attached server.

  // Used by the thread.
  EtcdClient etcd_;
  bool has_failed_ = false;
  std::jthread thread_;
};

}  // namespace rangefs
