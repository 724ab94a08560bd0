#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace rangefs {

/// Numbers the primaries of a group.
using Epoch = uint64_t;

/// The last entry of a log. A later tail compares greater.
struct LogTail {
  Epoch epoch = 0;
  uint64_t position = 0;
  auto operator<=>(const LogTail&) const = default;
};

/// One copy of the store. `disk_id` is random and changes whenever the copy is replaced.
struct Replica {
  std::string name;
  uint64_t disk_id = 0;
  bool operator==(const Replica&) const = default;
};

/// The value of the group's etcd key. It changes only by compare-and-swap.
struct GroupState {
  uint64_t version = 0;  ///< Increases by one with each change.
  Epoch epoch = 0;
  std::string primary;
  uint64_t primary_process_id = 0;  ///< A restarted primary needs a new epoch.
  std::string store_id;
  /// The voters, the primary included. `get_quorum_size` of them hold each committed entry.
  std::vector<Replica> in_sync;
  /// The group began with the data of a single server, and no standby has joined yet. The primary
  /// serves alone meanwhile: its data has never had a second copy.
  bool is_single_copy = false;
  /// A lower bound of the commit position. A log that ends before it is an older disk image.
  uint64_t min_commit_position = 0;
  /// The log may have entries of this version. A primary raises it before it serves.
  uint32_t log_protocol_version = 1;
  /// Any one voter may then lack committed entries. Never set for fewer than three voters.
  bool commits_on_majority = false;
  bool operator==(const GroupState&) const = default;

  [[nodiscard]] size_t get_quorum_size() const {
    return commits_on_majority ? in_sync.size() / 2 + 1 : in_sync.size();
  }
  /// A rebuilt group counts versions from 1, while a member that kept running has the old state.
  [[nodiscard]] bool is_later_than(const GroupState& other) const {
    return epoch != other.epoch ? epoch > other.epoch : version > other.version;
  }
};

/// What a member remembers across restarts, against an etcd or other copies that are rolled back.
/// Each field is a lower bound, and never decreases in one history of a store.
struct GroupProgress {
  Epoch epoch = 0;  ///< These two are of the latest GroupState.
  uint64_t version = 0;
  uint64_t committed_position = 0;  ///< This member's log has had it.
  bool operator==(const GroupProgress&) const = default;

  [[nodiscard]] bool is_later_than(const GroupState& state) const {
    return epoch != state.epoch ? epoch > state.epoch : version > state.version;
  }
};

/// How far the standbys' acknowledgements commit the primary's log.
struct CommitPositions {
  uint64_t with_local_disk = 0;     ///< Committed once it is durable on the primary's disk too.
  uint64_t without_local_disk = 0;  ///< Never above `with_local_disk`.
  bool operator==(const CommitPositions&) const = default;

  [[nodiscard]] uint64_t get_committed(uint64_t local_durable_position) const {
    return std::max(std::min(with_local_disk, local_durable_position), without_local_disk);
  }
};

struct DiskState {
  bool is_ready = false;       ///< False while the store is being reopened.
  bool is_standalone = false;  ///< Holds data from outside a group, which must not be overwritten.
  std::string store_id;
  uint64_t disk_id = 0;
  LogTail tail;
  uint64_t durable_position = 0;  ///< On this disk, whether committed or not.
  bool is_promoted = false;       ///< The store accepts mutations, so its tail can still grow.
  bool is_out_of_space = false;
  /// See PoolSpace. Both are UINT64_MAX if unknown.
  uint64_t pool_used_bytes = UINT64_MAX;
  uint64_t pool_capacity_bytes = UINT64_MAX;
  bool is_pool_stalled = false;  ///< See `PoolSpace::is_stalled`.
  /// The store does not open, and counts as empty. Its files may still be the last copy.
  bool is_damaged = false;
  std::string damaged_store_id;  ///< Empty if unknown. Not in heartbeats.
  /// The store that this member's service had when it last ran. Empty if unknown.
  std::string expected_store_id;
  /// A snapshot does not fit beside this store, which no third member can replace meanwhile.
  bool lacks_snapshot_space = false;
  /// What this process has passed to its log streams as primary; not in heartbeats. The position
  /// defaults to that of `tail`.
  std::optional<uint64_t> sent_position;
  uint64_t sent_byte_count = 0;
  uint64_t reply_byte_count = 0;  ///< Sent to clients in large replies; not in heartbeats.
  /// Likewise for the other replies.
  uint64_t small_reply_byte_count = 0;
  uint64_t received_commit_position = 0;  ///< Of the last batch of a primary; not in heartbeats.

  [[nodiscard]] bool is_empty() const { return tail.position == 0; }
  /// Empty if the disk has no data.
  [[nodiscard]] const std::string& get_data_store_id() const {
    return is_empty() ? damaged_store_id : store_id;
  }
  [[nodiscard]] bool holds_other_store(const std::string& id) const {
    return !get_data_store_id().empty() && get_data_store_id() != id;
  }
  [[nodiscard]] bool accepts_store(const std::string& id) const {
    return expected_store_id.empty() || expected_store_id == id;
  }
};

/// What one end of a TCP connection has sent so far.
struct SegmentCounts {
  uint64_t sent = 0;
  uint64_t retransmitted = 0;
};

/// What the service of a primary had applied from etcd when it handed over.
struct HandoverRecord {
  Epoch epoch = 0;
  std::vector<int64_t> rule_times_us;  ///< See SharedRules.
};

/// The only control message. It may be lost, delayed, duplicated or reordered.
struct Heartbeat {
  std::string sender;
  std::string recipient;
  uint64_t process_id = 0;
  uint64_t sequence = 0;
  TimePoint send_time;  ///< On the sender's clock.
  /// `process_id`, `sequence` and `send_time` of the latest heartbeat from the recipient.
  uint64_t echo_process_id = 0;
  uint64_t echo_sequence = 0;
  TimePoint echo_time;
  std::optional<GroupState> state;
  DiskState disk;
  bool is_primary = false;         ///< Of `state->epoch`.
  bool is_etcd_available = false;  ///< The sender can change the state in etcd.
  /// The sender will not become primary before `lease_expiry`, on the clock of the primary of
  /// `lease_epoch`.
  Epoch lease_epoch = 0;
  TimePoint lease_expiry;
  /// No primary up to `released_epoch` replies or commits any more. The last proposed `successor`.
  Epoch released_epoch = 0;
  std::string successor;
  uint32_t protocol_version = 1;           ///< See GroupMemberOptions.
  std::vector<std::string> nfs_addresses;  ///< From a primary: where its members accept clients.
  Duration echo_delay{};  ///< From the arrival of the heartbeat of `echo_time` to `send_time`.
  /// Between the sender and the nearest member other than the recipient.
  Duration peer_round_trip = Duration::max();
  double loss_fraction = 0;   ///< Of the log stream's segments from the sender to the recipient.
  double stall_fraction = 1;  ///< See ProcessLoad.
  /// From a primary, the standbys that count as slow. From one that has just handed over because it
  /// was slow, itself.
  std::vector<std::string> slow_members;
  bool is_disk_verified = false;   ///< The disk is known not to be an older image of itself.
  bool holds_lease = false;        ///< The sender may reply to clients at `send_time`.
  bool is_promising = true;        ///< Some primary may still count on a lease from the sender.
  bool is_state_confirmed = true;  ///< See GroupView.
  LogTail final_commit;            ///< See GroupView.
  /// From a primary: for how long each member has lacked a committed entry.
  std::map<std::string, Duration> lags;
  /// From a primary: its log does not show yet whether clients may resend writes.
  bool is_service_starting = false;
  GroupProgress progress;      ///< Of the store on `disk`.
  std::string sender_address;  ///< For a recipient whose configuration lacks the sender.
  std::vector<std::string> configured_members;
  /// Those that the sender has seen only in its peers' configurations. See GroupView.
  std::vector<std::string> unlisted_members;
  HandoverRecord handover;  ///< From a member that has just handed over.
};

/// The process `process_id` has served as the primary of `epoch`, and will never again reply or
/// commit. A hint, which may be lost or delayed.
struct ExitNotice {
  Epoch epoch = 0;
  uint64_t process_id = 0;
};

/// A linearizable read if `desired` is absent. Otherwise a compare-and-swap, in which an absent
/// `expected` means that the key does not exist.
struct EtcdRequest {
  std::optional<GroupState> expected;
  std::optional<GroupState> desired;
};

struct EtcdReply {
  bool is_available = false;        ///< If false, a compare-and-swap may still take effect later.
  std::optional<GroupState> state;  ///< The value after the request.
  bool is_without_effect = false;   ///< A compare-and-swap has failed, and cannot take effect.
};

}  // namespace rangefs
