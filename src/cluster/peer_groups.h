#pragma once

#include "cluster/volume_map.h"
#include "storage/recovery_store.h"
#include "storage/schema/tables.h"

namespace rangefs {

/// The other groups in which a client can change files. Clients keep using a volume that etcd has
/// lost, so its absence there means nothing: the store keeps a PeerVolumeRow until the map assigns
/// that path to another group. Not thread-safe.
class PeerGroups {
 public:
  /// `store` must outlive this object. Erases the rows of another `root_group`'s namespace.
  PeerGroups(RecoveryStore& store, std::string group, std::string root_group);

  void apply_map(const VolumeMap& map);
  /// `group` has an entry in the FenceTable. Does nothing unless it is a peer.
  void record_fence_exchange(const std::string& group);

  [[nodiscard]] std::set<std::string> list_groups() const;
  /// Those that have ever had an entry in the FenceTable. The others may run release 0.4.0.
  [[nodiscard]] std::set<std::string> list_exchanging_groups() const;
  /// By path: the groups of the volumes that have been active, and are not active in `map`.
  [[nodiscard]] std::map<std::string, std::string> list_lost_volumes(const VolumeMap& map) const;
  /// Of the latest row that this object has put, or 0.
  [[nodiscard]] LogPosition get_last_position() const { return last_position_; }

 private:
  void put_row(const PeerVolumeRow& row);

  RecoveryStore& store_;
  const std::string group_;
  const std::string root_group_;
  std::map<std::string, PeerVolumeRow> rows_;  ///< By path.
  LogPosition last_position_ = 0;
};

}  // namespace rangefs
