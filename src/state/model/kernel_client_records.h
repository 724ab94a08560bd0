#pragma once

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
  };
  struct Downgrade {
    uint64_t record_id = 0;
    LockRange range;
  };
  struct LostRequest {
    uint64_t key = 0;
    std::optional<FileId> written_file_id;
  };

  /// Other replica groups hold a part of the namespace, and must know each fence.
  std::atomic<bool> has_peer_groups = false;
  std::atomic<bool> has_fences = false;  ///< Own or imported ones.

  std::mutex mutex;  ///< Only the timers' mutex is taken under it. Guards the fields below.
  std::map<Identity, LockUser> lock_users;
  /// By fence ID: the `fence_version` that first had the fence.
  std::map<uint64_t, uint64_t> fence_versions;
  /// Counts the changes of this group's fences, from a random number for each server instance.
  uint64_t fence_version = 0;
  uint64_t first_fence_version = 0;
  uint64_t confirmed_fence_version = 0;  ///< Every peer group has stored this version.
  std::set<std::pair<uint64_t, std::string>> imported_fences;  ///< Fence IDs, and their groups.
  /// By the ID of the client's recovery record, file and lock owner.
  std::map<std::tuple<uint64_t, FileId, std::string>, Downgrade> downgrades;
  /// By hashes of the sender's host and of the slot.
  std::map<std::pair<uint64_t, uint64_t>, LostRequest> lost_requests;
};

}  // namespace rangefs
