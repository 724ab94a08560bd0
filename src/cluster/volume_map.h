#pragma once

// The volume map: which replica group holds which subtree. One JSON value in etcd for each
// namespace, changed by compare-and-swap. docs/cluster.md describes the format.

#include <functional>
#include <map>
#include <set>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "base/file_security.h"
#include "etcd/etcd_client.h"

namespace rangefs {

template <typename T = void>
using ClusterResult = tl::expected<T, std::string>;

enum class VolumeState : uint8_t {
  kFailed,    ///< `error` says why. Adding the path again replaces the entry.
  kCreating,  ///< Its group has yet to create its root directory.
  kLinking,   ///< The root group has yet to create the referral.
  kActive,
};

std::string format_volume_state(VolumeState state);

struct VolumeEntry {
  uint32_t id = 0;   ///< From 1. Reused only after the loss of the map.
  std::string path;  ///< Normalized, such as "/clients/east".
  std::string group;
  uint32_t uid = 0;  ///< The owner and mode of its root directory when it was added.
  uint32_t gid = 0;
  uint32_t mode = 01777;
  VolumeState state = VolumeState::kCreating;
  /// Why it failed; or, if it is active, why its path does not reach it.
  std::string error;
  bool operator==(const VolumeEntry&) const = default;

  [[nodiscard]] bool is_pending() const {
    return state == VolumeState::kCreating || state == VolumeState::kLinking;
  }
};

struct GroupEntry {
  std::vector<std::string> nfs_addresses;                ///< HOST:PORT, numeric hosts first.
  std::map<std::string, std::string> monitor_addresses;  ///< By member name.
  /// As in the group's MemberList. Empty until a primary has set it.
  std::string store_id;
  bool operator==(const GroupEntry&) const = default;
};

/// A ParentRestriction of the root group. The other groups enforce it beside `VolumeMap::parents`.
struct PendingParent {
  uint64_t id = 0;
  std::string path;
  FileSecurity security;
  std::set<std::string> confirmed_groups;
  bool operator==(const PendingParent&) const = default;
};

/// A volume that a group's store knows, and that is not active in the map, as after etcd has lost
/// its data. Clients that know its group can still use it.
struct LostVolume {
  std::string group;
  bool has_parents = false;  ///< `VolumeMap::parents` covers it.
  /// By name: the groups from which it is being reassigned, and whether each refuses its copy.
  std::map<std::string, bool> former_groups;
  bool operator==(const LostVolume&) const = default;

  void reassign_volume(const std::string& new_group);
};

/// The last change of a path's group that its former groups have confirmed.
struct VolumeReassignment {
  std::string group;
  uint64_t version = 0;  ///< Grows with each one of that path, also across a restore of etcd.
  bool operator==(const VolumeReassignment&) const = default;
};

struct VolumeMap {
  static constexpr int kFormatVersion = 1;
  static constexpr size_t kMaxVolumeCount = 1000;

  uint32_t last_volume_id = 0;
  std::map<std::string, GroupEntry> groups;
  std::vector<VolumeEntry> volumes;  ///< In the order of their paths.
  /// By path: the root group's directories above a volume that not everyone may search and list.
  std::map<std::string, FileSecurity> parents;
  std::vector<PendingParent> pending_parents;
  /// Grows with each change of those two, so that a group recognizes the map of a restored etcd.
  /// 0 after a write by release 0.5.0.
  uint64_t parents_version = 0;
  /// From a group that has applied this version. The root group then publishes a higher one.
  uint64_t min_parents_version = 0;
  std::map<std::string, LostVolume> lost_volumes;           ///< By path.
  std::map<std::string, VolumeReassignment> reassignments;  ///< By path.
  bool operator==(const VolumeMap&) const = default;

  /// Null if there is none.
  [[nodiscard]] const VolumeEntry* find_volume(const std::string& path) const;
  [[nodiscard]] bool has_active_volume(const std::string& path) const;
  /// Whether the map may grow. The rest of etcd's limit is for changes that must not fail.
  [[nodiscard]] bool has_room() const;
  /// Fails if `volume` would hide the files of a lost volume.
  [[nodiscard]] ClusterResult<> check_lost_volumes(const VolumeEntry& volume) const;
  /// The former groups of the lost volume at `path` whose clients may still use their copy.
  [[nodiscard]] std::vector<std::string> list_serving_former_groups(const std::string& path) const;
  /// Normalizes `volume.path` and assigns the ID. Does nothing if the same group already has that
  /// volume without an `error`. Fails if the group is unknown, or if the path is inside or above
  /// another volume.
  ClusterResult<> add_volume(VolumeEntry volume);
  /// Call it once the volume at `path` is added. Does nothing unless that has ended a reassignment.
  void record_reassignment(const std::string& path, uint64_t time_microseconds);
  /// Does nothing unless `reassignment` is later than this map's. If the map then gives `path` to
  /// another group, that becomes a former group, and the volume is lost.
  void restore_reassignment(const std::string& path, const VolumeReassignment& reassignment);
};

/// Fails on the root, on "." and "..", and on names that are too long or not UTF-8.
ClusterResult<std::string> normalize_volume_path(std::string_view path);
std::vector<std::string> split_volume_path(std::string_view path);

/// Reads and changes the map of the namespace whose root group is `root_group`. Calls block.
/// Not thread-safe.
class VolumeMapClient {
 public:
  static constexpr std::chrono::seconds kDefaultTimeout{2};

  /// `timeout` is that of each request to one endpoint.
  VolumeMapClient(EtcdOptions options, const std::string& root_group,
                  Duration timeout = kDefaultTimeout);

  /// Empty if no group has registered yet.
  ClusterResult<VolumeMap> read_map();
  /// Applies `change` atomically, calling it again after a concurrent change, and returns the new
  /// map. Writes nothing if `change` fails or changes nothing.
  ClusterResult<VolumeMap> update_map(const std::function<ClusterResult<>(VolumeMap&)>& change);

 private:
  [[nodiscard]] ClusterResult<VolumeMap> decode_map(const EtcdClient::Entry& entry) const;
  ClusterResult<EtcdClient::Entry> read_entry();

  size_t endpoint_count_;
  EtcdClient etcd_;
  std::string key_;
};

}  // namespace rangefs
