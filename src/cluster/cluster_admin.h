#pragma once

#include "admin/admin_command.h"
#include "cluster/volume_map.h"

namespace rangefs {

struct GroupConfig;

/// What to do with the path of another group's lost volume.
enum class Reassignment : uint8_t {
  kRefused,
  kConfirmed,           ///< Take it once that group refuses its copy.
  kFormerGroupStopped,  ///< Take it at once. That group reads the map before it serves again.
};

/// Administration of one namespace. Calls block, and throw std::runtime_error on failure.
class ClusterAdmin {
 public:
  /// `group_config` is the group file of any group in the namespace.
  explicit ClusterAdmin(const std::filesystem::path& group_config);

  /// Adds the volume and waits until clients can use it. After `timeout` the groups still finish.
  /// Returns its entry, which has another owner and mode than `volume` if it existed with those.
  VolumeEntry add_volume(VolumeEntry volume, Duration timeout,
                         Reassignment reassignment = Reassignment::kRefused);
  /// The groups with their primaries and load, the totals and the volumes. "ok" is false if a group
  /// has no primary or reports a problem.
  AdminJson describe_cluster();
  /// The monitoring listener of each group's primary, or of a member if it has none.
  NamedTargets list_primaries();
  /// Every monitoring listener, in the format of Prometheus file-based service discovery.
  AdminJson list_scrape_targets();
  VolumeMap read_map();

 private:
  explicit ClusterAdmin(const GroupConfig& config);

  /// Returns the map with `volume`, whose path must be normalized.
  VolumeMap enter_volume(const VolumeEntry& volume, Reassignment reassignment);

  std::string root_group_;
  VolumeMapClient client_;
};

}  // namespace rangefs
