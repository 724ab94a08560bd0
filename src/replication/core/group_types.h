#pragma once

#include <compare>
#include <cstdint>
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
  /// Every replica listed here, the primary included, holds every committed entry.
  std::vector<Replica> in_sync;
  /// The group began with the data of a single server, and no standby has joined yet. The primary
  /// serves alone meanwhile: its data has never had a second copy.
  bool is_single_copy = false;
  /// A lower bound of the commit position. A log that ends before it is an older disk image.
  uint64_t min_commit_position = 0;
  /// The log may have entries of this version. A primary raises it before it serves.
  uint32_t log_protocol_version = 1;
  bool operator==(const GroupState&) const = default;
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

  [[nodiscard]] bool is_empty() const { return tail.position == 0; }
  [[nodiscard]] bool accepts_store(const std::string& id) const {
    return expected_store_id.empty() || expected_store_id == id;
  }
};

/// What one end of a TCP connection has sent so far.
struct SegmentCounts {
  uint64_t sent = 0;
  uint64_t retransmitted = 0;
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
  /// The sender was the primary of `released_epoch`, has stopped serving, and proposes `successor`.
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
  bool is_disk_verified = false;  ///< The disk is known not to be an older image of itself.
  bool holds_lease = false;       ///< The sender may reply to clients at `send_time`.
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
};

}  // namespace rangefs
