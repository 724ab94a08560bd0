#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <tuple>

#include "locks/lock_types.h"
#include "state/model/client_state.h"
#include "storage/schema/tables.h"

namespace rangefs {

/// What state/linux_compat knows of Linux clients, beyond the life of their client IDs.
struct KernelClientRecords {
  /// The client owner, and the verifier of its boot. Rows of release 0.4.0 have no verifier.
  using Identity = std::pair<std::string, std::optional<nfs::Verifier>>;

  struct LockUser {
    KernelClientRow row;
    uint64_t record_id = 0;
    LogPosition position = 0;  ///< Of the latest change of `row`.
    LeaseTime lock_time{};
    uint64_t client_id = 0;  ///< From its KernelMountRow, or 0.
    bool is_shared = false;  ///< That ID names several mounts, so it counts only until it is stale.
  };
  struct Fence {
    uint64_t version = 0;  ///< The `fence_version` that first had it.
    uint32_t reference_count = 0;
  };
  struct Downgrade {
    uint64_t record_id = 0;
    LockRange range;
  };
  struct LostRequest {
    uint64_t key = 0;
    std::optional<FileId> written_file_id;
  };
  /// See state/linux_compat/host_drains.h.
  struct Host {
    KernelHostRow row;
    uint64_t boot_id = 0;  ///< 0 if only release 0.5.0 has served the host.
    std::weak_ptr<Client> client;
    uint64_t requested_serial = 0;
    uint64_t drained_serial = 0;
    LogPosition drained_position = 0;  ///< `drained_serial` counts once this is durable.
    uint32_t poll_count = 0;           ///< In the current drain.
    bool has_poll_timer = false;
    bool is_registered = false;  ///< See state/linux_compat/peer_drains.h.
  };
  /// The IDs of a host's latest requests. See state/linux_compat/peer_drains.h.
  struct PeerDrain {
    uint64_t confirmed_id = 0;
    uint64_t published_id = 0;
    uint64_t requested_id = 0;
    uint64_t boot_id = 0;
  };

  /// Other replica groups hold a part of the namespace, and must know each fence.
  std::atomic<bool> has_peer_groups = false;
  std::atomic<bool> has_fences = false;  ///< Own or imported ones.
  std::atomic<int64_t> overdue_host_count = 0;
  std::atomic<bool> has_unregistered_hosts = false;  ///< Written under `mutex`.

  std::mutex mutex;  ///< Only the timers' mutex is taken under it. Guards the fields below.
  std::map<Identity, LockUser> lock_users;
  std::map<uint64_t, Fence> fences;  ///< By fence ID or boot ID.
  /// Counts the changes of this group's fences, from a random number for each server instance.
  uint64_t fence_version = 0;
  uint64_t first_fence_version = 0;
  uint64_t confirmed_fence_version = 0;  ///< Every peer group has stored this version.
  std::set<std::pair<uint64_t, std::string>> imported_fences;  ///< Fence IDs, and their groups.
  /// By group whose list lacks an imported fence: see `import_fences`.
  std::map<std::string, uint64_t> withdrawal_versions;
  // See state/linux_compat/former_hosts.h.
  bool is_restored = false;
  bool has_former_host_list = false;
  std::set<uint64_t> former_host_ids;
  std::set<uint64_t> returned_host_ids;
  std::set<uint64_t> fenced_former_host_ids;
  std::set<std::pair<uint64_t, uint64_t>> host_boots;  ///< The boot ID and fence ID of each host.
  std::map<uint64_t, Host> hosts;                      ///< By fence ID.
  std::map<uint64_t, PeerDrain> peer_drains;   ///< By fence ID. Each has an unconfirmed request.
  std::function<void()> on_peer_work = [] {};  ///< See `NfsServer::set_peer_work_handler`.
  bool registers_hosts = false;
  uint64_t drain_serial = 0;  ///< Counts the requests for drains, here and in the peer groups.
  /// By the ID of the client's recovery record, file and lock owner.
  std::map<std::tuple<uint64_t, FileId, std::string>, Downgrade> downgrades;
  /// By hashes of the sender's host and of the slot.
  std::map<std::pair<uint64_t, uint64_t>, LostRequest> lost_requests;
};

}  // namespace rangefs
