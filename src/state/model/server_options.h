#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "state/model/inspection.h"
#include "storage/store.h"

namespace rangefs {

class HostWitness;

/// A request past a limit gets NFS4ERR_NOSPC, or NFS4ERR_DELAY for `max_clients`. Reclaims,
/// delegation returns and unlocks may use `kTransferFactor` times the stateid and lock limits.
struct StateLimits {
  static constexpr size_t kTransferFactor = 4;

  size_t max_clients = 65'536;
  size_t max_sessions_per_client = 16;
  size_t max_stateids_per_client = 1'000'000;
  size_t max_locks_per_client = 1'000'000;
  /// Past this, a blocking lock request is denied without a position in the queue.
  size_t max_lock_waiters_per_client = 65'536;
  /// For large requests that wait inside the server, and their replies. Past these, NFS4ERR_DELAY.
  size_t max_waiting_bytes_per_client = size_t{64} << 20;
  size_t max_waiting_bytes = size_t{512} << 20;
  /// Past this many extents in all StalePageGuards, only pages that contain a lock are guarded.
  size_t max_guarded_extents = 262'144;
};

struct NfsServerOptions {
  std::chrono::seconds lease{90};
  /// How long a client whose lease has expired keeps the state that nobody else needs.
  Duration retention_period = std::chrono::days{14};
  bool squash_root = true;
  bool grant_delegations = true;
  /// After a handoff, delegate the ranges of a file that no other client uses.
  bool grant_range_delegations = true;
  /// Also delegate to clients other than this project's library. They gain local locks and caching.
  /// It is off because Linux keeps granting locks after its lease has expired, so two clients can
  /// hold one lock. Turn it on only where no client can be cut off for a lease. See
  /// journal/design/state/delegation-eligibility.md.
  bool delegates_to_all_clients = false;
  /// The conventional grace period of RFC 8881 section 8.4.2.1: every client is recorded, and no
  /// file is served until all have sent RECLAIM_COMPLETE. It gains conformance with clients and
  /// test suites that expect NFS4ERR_GRACE for every new open. It is off because one absent client
  /// then stops all others for a lease. Turn it on only for those. See
  /// journal/design/state/per-file-grace.md.
  bool has_server_wide_grace = false;
  StateLimits limits;
  /// Longest time that a conflicting request is parked before it gets a retry reply.
  Duration park_timeout = std::chrono::seconds{1};
  /// A client may rely on witnesses for this long after its last open of a delegated file. The
  /// files of a witness that is lost in a restart wait for all such clients.
  Duration visitor_record_lifetime = std::chrono::seconds{2};
  /// Time without contention before a file is delegated again. It starts at the minimum and
  /// doubles, up to the maximum, each time that a delegation is recalled soon after its grant.
  Duration min_delegation_holdoff = std::chrono::seconds{1};
  Duration max_delegation_holdoff = std::chrono::seconds{3};
  /// How long a client may use its cached directories; 0 for not at all. The same in every
  /// instance.
  Duration directory_cache_lease{};
  /// Required, thread-safe. The source of client IDs, session IDs and the write verifier.
  std::function<void(std::span<uint8_t>)> fill_random;
  /// Thread-safe. If set and false when a reply is ready, the connection is closed instead.
  /// No lease or grace time passes while it is false.
  std::function<bool()> may_reply;
  /// If set, must outlive the server.
  ServerObserver* observer = nullptr;
  /// If set, must outlive the server and the store's callbacks.
  HostWitness* host_witness = nullptr;
  /// Times directory leases, and events that start in a store callback.
  std::function<TimePoint()> read_clock = BootClock::now;
  /// Thread-safe. The total time that `read_clock` has not counted, as in a paused virtual machine.
  /// The clock of SET_DEADLINE includes it.
  std::function<Duration()> get_uncounted_time = [] { return Duration{}; };
};

/// A directory whose volume ID has this bit is a referral (RFC 8881 section 11.5). The bit is
/// stored, so a server that does not yet know the volume's location never serves it as empty.
inline constexpr uint32_t kReferralVolumeFlag = 0x80000000;

inline bool is_referral(const FileMetadata& file) {
  return (file.volume_id & kReferralVolumeFlag) != 0;
}

/// The start of the client owner of a live restore.
inline constexpr const char* kRestoreClientName = "rangefs restore-v2";

/// Where a referral leads.
struct RemoteVolume {
  uint32_t volume_id = 0;                ///< Includes kReferralVolumeFlag.
  std::vector<std::string> path;         ///< Of the volume's root on this server.
  std::vector<std::string> remote_path;  ///< Of the volume's root on `servers`.
  std::vector<std::string> servers;      ///< fs_location4 server strings of one replica group.
  std::string store_id;                  ///< As in that group's MemberList. Empty if unknown.
};

/// This store's copies of volumes that another group holds now. A lookup of such a root gets
/// NFS4ERR_MOVED, and a filehandle in it NFS4ERR_STALE.
struct AbandonedVolumes {
  std::set<FileId> root_ids;
  std::set<uint32_t> volume_ids;
};

}  // namespace rangefs
