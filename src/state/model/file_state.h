#pragma once

#include <absl/container/btree_map.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "locks/lock_table.h"
#include "state/model/client_state.h"
#include "state/model/stale_pages.h"

namespace rangefs {

struct Compound;

/// A sorted array by serial, stored inside its owner up to `kInlineCount` entries, which saves a
/// cache miss on each request. Serials increase, so insertion usually appends.
template <typename Value, size_t kInlineCount>
using SerialMap = boost::container::small_flat_map<uint64_t, Value, kInlineCount>;

/// The changing part of a stateid. The `other` field is the file ID followed by `serial`.
struct StateVersion {
  uint64_t serial = 0;
  uint32_t seqid = 1;

  /// RFC 8881 section 8.2.2: wraps to 1.
  void increment_seqid() { seqid = seqid == UINT32_MAX ? 1 : seqid + 1; }
};

struct OpenState {
  StateVersion version;
  uint32_t access = 0;
  uint32_t deny = 0;
  std::string owner;
  absl::btree_map<OwnerId, uint64_t> lock_serials;
};

struct LockState {
  StateVersion version;
  uint64_t open_serial = 0;
  OwnerId owner_id{};
  std::string_view owner_name;  ///< Of the LockOwner.
};

/// One client's state on one file. The client's recovery record names the file while it exists.
struct Holder {
  std::shared_ptr<Client> client;
  SerialMap<LockState, 1> lock_states;
  SerialMap<OpenState, 1> opens;
  absl::btree_map<std::string, uint64_t> open_serials;
  absl::btree_map<std::string, OwnerId> lock_owner_ids;
  LogPosition record_position = 0;
  uint32_t recorded_access = 0;  ///< The kShare* bits that the client may reclaim.
};

/// One byte-range map, shared by all the owner's lock stateids (RFC 8881 section 9.5).
struct LockOwner {
  Holder* holder = nullptr;
  std::string name;
  size_t stateid_count = 0;
};

struct Recall {
  TimePoint start_time;
  LeaseTime start_lease_time{};
  LeaseTime send_time{};  ///< When to send the callback again.
  Duration retry_interval{};
  std::weak_ptr<Callback> callback;  ///< Alive while queued or unanswered.
  bool is_overdue = false;
};

/// A write delegation.
struct Delegation {
  Holder* holder = nullptr;
  StateVersion version;
  GrantingCall granting_call;
  LeaseTime grant_time{};

  uint64_t granted_change = 0;
  bool is_reclaimed = false;
  std::optional<uint64_t> reported_size;  ///< From CB_GETATTR, if the holder has unsent changes.
  std::optional<Recall> recall;
};

/// A blocking lock request. It keeps its position between the client's polls.
struct LockWaiter {
  std::shared_ptr<Client> client;
  std::string owner;
  LockRange range;
  LockKind kind = LockKind::kShared;
  TimePoint start_time;
  LeaseTime start_lease_time{};
  LeaseTime deferral_end{};  ///< Until then it also yields to earlier waiters that are blocked.
  LeaseTime priority_end{};  ///< Until then later waiters yield to it.
  LeaseTime expiry{};
  bool is_notified = false;
  /// Denied, and not yet asked whether it still waits. It keeps its priority until it has been.
  bool awaits_probe = false;
  std::shared_ptr<Compound> parked_compound;
};

/// The locking state of one file. Exists only while it is needed. All fields are guarded by
/// `mutex`.
struct FileState {
  FileId id = 0;
  uint64_t generation = 0;  ///< Set while there are holders, for the filehandle.
  std::mutex mutex;
  bool is_removed = false;  ///< From the file table: look the file up again.
  bool is_orphan = false;

  SerialMap<std::unique_ptr<Holder>, 2> holders;  ///< By client serial.
  LogPosition release_position = 0;  ///< Of the last recovery record that a holder released.
  size_t denying_open_count = 0;
  size_t grace_count = 0;  ///< Unresolved Recovery objects that name this file.

  LockTable locks;
  std::map<OwnerId, LockOwner> lock_owners;
  uint64_t last_owner_id = 0;
  std::list<LockWaiter> lock_waiters;
  uint64_t lock_request_count = 0;
  uint64_t lock_conflict_count = 0;

  std::unique_ptr<Delegation> delegation;
  std::unique_ptr<StalePageGuard> stale_pages;  ///< From the last return by a caching client.
  std::vector<std::shared_ptr<Compound>> parked_compounds;  ///< For a recall or the grace period.
  LeaseTime contention_time = LeaseTime::min();
  Duration holdoff{};
  /// By client serial: until when a client that was told to retry keeps others from being
  /// delegated the file. Serial 0 is the administrator.
  absl::btree_map<uint64_t, LeaseTime> reservations;

  LeaseTime timer_deadline = kNever;

  [[nodiscard]] Holder* find_holder(const Client& client) const {
    const auto iterator = holders.find(client.serial);
    return iterator == holders.end() ? nullptr : iterator->second.get();
  }
  [[nodiscard]] bool is_delegated_to(const Client& client) const {
    return delegation && delegation->holder->client.get() == &client;
  }
  [[nodiscard]] bool is_idle() const {
    return holders.empty() && grace_count == 0 && parked_compounds.empty() &&
           lock_waiters.empty() && reservations.empty();
  }
};

}  // namespace rangefs
