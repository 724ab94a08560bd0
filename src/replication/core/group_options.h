#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "replication/core/group_types.h"

namespace rangefs {

struct GroupTiming {
  /// No version accepts a longer `lease`.
  static constexpr std::chrono::milliseconds kMaxLease{60000};

  /// A primary that commits on all voters needs the lease of each, so that lease must outlast the
  /// removal of a silent standby.
  static constexpr Duration get_default_lease(bool commits_on_all) {
    return std::chrono::milliseconds{commits_on_all ? 1000 : 400};
  }

  /// How long a standby refrains from becoming primary after a heartbeat from the primary.
  Duration lease = get_default_lease(/*commits_on_all=*/true);
  /// A standby that is silent or lags for this long leaves the in-sync set.
  Duration standby_timeout = std::chrono::milliseconds{400};
  /// A primary whose own disk makes no progress for this long hands over. It does so after the
  /// stall timeout if two standbys are ahead of that disk.
  Duration disk_timeout = std::chrono::seconds{10};
  /// A member that trails the others by less than this is never slow.
  Duration lag_tolerance = std::chrono::milliseconds{10};

  [[nodiscard]] Duration get_heartbeat_interval() const {
    return std::min(standby_timeout / 8, lease / 16);
  }
  [[nodiscard]] Duration get_timer_interval() const { return get_heartbeat_interval() / 4; }
  /// Replaces that while a commit waits. A standby that trails for this long gets a heartbeat.
  [[nodiscard]] Duration get_probe_interval() const { return get_heartbeat_interval() / 16; }
  /// The unit of the timeouts for disks, streams and etcd, which a short lease does not make
  /// faster.
  [[nodiscard]] Duration get_stall_timeout() const {
    return std::max<Duration>(lease, std::chrono::seconds{1});
  }
};

struct GroupMemberOptions {
  std::string name;
  std::vector<std::string> members;  ///< At least two, including `name`.
  uint64_t process_id = 0;           ///< Random and not 0.
  /// A member can follow a primary of its own or of a lower version. See `may_serve`.
  uint32_t protocol_version = 1;
  GroupTiming timing;
  /// As primary, commit on all voters, so that any one of them has every acknowledged write. A
  /// majority hides a paused standby from writers, but survives the loss of fewer disks. Select it
  /// only if those waits matter more. See journal/design/replication/commit-on-all-by-default.md.
  bool commits_on_all = true;
  Duration previous_lease{};  ///< The longest that an earlier process may still have outstanding.
  GroupProgress previous_progress;  ///< As an earlier process has stored it.
};

}  // namespace rangefs
