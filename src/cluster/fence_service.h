#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "cluster/drain_exchange.h"
#include "cluster/fence_parts.h"
#include "cluster/peer_groups.h"
#include "replication/transport/group_config.h"
#include "state/nfs_server.h"

namespace rangefs {

/// Carries the fences of Linux kernel clients (state/linux_compat/fences.h) from the group that
/// owns them to all others, and the confirmations back, on its own thread. They pass through one
/// FenceTable in etcd, which only primaries change, and which they restore from their stores.
/// The same table shows which groups take part in the DrainExchange, and carries those notices of
/// state/session/change_leases.h which that exchange fails to deliver. Thread-safe.
class FenceService {
 public:
  /// `has_lease` runs on the service's thread, and tells whether this member may act as primary.
  FenceService(const GroupConfig& group, std::function<bool()> has_lease);

  /// `server` and `store` must stay valid until `detach_server` returns. No call waits for etcd.
  void attach_server(NfsServer& server, Store& store);
  void detach_server();
  /// Takes the peer groups from `map`. The attached server must not serve before the first call.
  /// Returns the position that must be durable for a later primary to know them without etcd.
  LogPosition apply_map(const VolumeMap& map);
  /// See `PeerGroups::list_lost_volumes`.
  std::map<std::string, std::string> list_lost_volumes(const VolumeMap& map);
  DrainExchange& get_drains() { return drains_; }

 private:
  struct Import {
    uint64_t version = 0;
    uint64_t applied_version = 0;  ///< Of this group's fences, in the entry with `version`.
    LogPosition position = 0;
  };

  /// Returns the time until the next update.
  Duration update_fences();
  /// Returns whether a confirmation in either direction is outstanding.
  ClusterResult<bool> update_table();
  /// Applies the other groups' entries to the server, and updates this group's. Returns as
  /// `update_table`.
  bool exchange_fences(FenceTable& table);
  /// Applies the other groups' notices, and updates this group's entry. Requires `mutex_`.
  void exchange_notices(FenceTable& table);
  /// Starts the delivery of the server's notices, and confirms those that `table` shows as applied.
  void deliver_notices(const FenceTable& table);
  /// Requires `mutex_`.
  [[nodiscard]] bool has_peer_groups() const { return peers_ && !peers_->list_groups().empty(); }

  const std::string group_;
  const std::string root_group_;
  const std::function<bool()> has_lease_;
  DrainExchange drains_;

  std::mutex mutex_;
  NfsServer* server_ = nullptr;
  Store* store_ = nullptr;
  std::optional<PeerGroups> peers_;        ///< From the first `apply_map` for the attached server.
  std::map<std::string, Import> imports_;  ///< By group, into the attached server.
  bool has_requested_former_hosts_ = false;
  std::map<uint64_t, TimePoint> notice_times_;  ///< By ID: when the server first listed it.

  // Used by the thread.
  EtcdClient etcd_;
  FenceParts parts_{etcd_, root_group_};
  VolumeMapClient maps_;
  bool has_failed_ = false;
  std::jthread thread_;
};

}  // namespace rangefs
