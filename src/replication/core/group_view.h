#pragma once

#include <map>
#include <set>

#include "replication/core/etcd_status.h"
#include "replication/core/slow_member_detector.h"

namespace rangefs {

/// What one member knows about itself, its peers and etcd. GroupMember updates it, and its other
/// parts only read it.
struct GroupView {
  struct Link {
    TimePoint receive_time;  ///< Of the latest heartbeat.
    TimePoint process_time;  ///< When the first heartbeat of the current process arrived.
    Duration round_trip{};
    PacketLoss loss;
  };

  GroupMemberOptions options;
  /// The configured members, and the other voters of `state`. Configurations differ while members
  /// are added or removed, and a voter's copy counts until `state` drops it.
  std::vector<std::string> members;
  /// The names that only peers have configured. Such a member can know of an epoch that none of
  /// `members` remembers. True once a read of etcd has ended while no peer had that name any more.
  std::map<std::string, bool> unlisted_members;
  GroupProgress progress;
  DiskState disk;
  std::optional<GroupState> state;
  std::map<std::string, Heartbeat> peers;  ///< The latest heartbeat of each.
  std::map<std::string, Link> links;
  EtcdStatus etcd;
  /// `state` is known to be at least as recent as the start of this process.
  bool is_state_confirmed = false;
  /// The disk is known not to be an older image of itself.
  bool is_disk_verified = false;
  /// The log has entries that may be committed, and that the primary lacks. The member stays out.
  bool has_conflicting_log = false;
  /// The primary of that epoch has stepped down, and no entry after that position was committed.
  LogTail final_commit;
  TimePoint resume_time;  ///< When this process last resumed from a stall.
  /// When this process resumed from a stall of over the stall timeout, unless it has since compared
  /// its log with a primary's or a voter's. It may have been restored with its memory meanwhile.
  std::optional<TimePoint> suspension_time;
  /// On a majority, the voters that were silent when that stall began, unless all were. This member
  /// may since have committed without them, so it does not form a quorum with them.
  std::set<std::string> cut_off_voters;

  /// The latest heartbeat of `name`, or null unless messages currently pass in both directions.
  [[nodiscard]] const Heartbeat* find_reachable_peer(const std::string& name, TimePoint now) const;
  /// Duration::max() if `name` is unreachable.
  [[nodiscard]] Duration get_round_trip(const std::string& name, TimePoint now) const;
  [[nodiscard]] bool is_configured(const std::string& name) const;
  [[nodiscard]] bool is_member(const std::string& name) const;
  /// Whether this member may act on `state`: it is current, and fits the disk.
  [[nodiscard]] bool is_state_usable() const;
  [[nodiscard]] uint32_t get_protocol_version(const std::string& name) const;
  [[nodiscard]] bool has_older_member(const std::vector<Replica>& replicas) const;

  // These require a `state`.

  [[nodiscard]] bool is_in_sync(const std::string& name, const DiskState& member_disk) const;
  /// Whether this member or a reachable one has seen a later state, as after a restore of etcd.
  [[nodiscard]] bool is_state_outdated(TimePoint now) const;
  /// The members that are unreachable, if a voter has lost its disk. That voter may have been the
  /// only one to see a later state, which then lists one of them.
  [[nodiscard]] std::vector<std::string> list_missing_state_witnesses(TimePoint now) const;
  /// Whether another voter has reported a log since `suspension_time` that ends at or before
  /// `max_tail`, or none of them has its disk any more. Ignores `cut_off_voters`. True without a
  /// suspension.
  [[nodiscard]] bool has_suspension_witness(LogTail max_tail, TimePoint now) const;
  /// Whether a voter has entries of the current epoch beyond this member's log.
  [[nodiscard]] bool has_voter_ahead(TimePoint now) const;
  /// The highest position that `state`, this member or a reachable one knows to be committed.
  [[nodiscard]] uint64_t get_proven_commit_position(TimePoint now) const;
  /// Whether a member of `protocol_version` understands the log of this member as primary.
  [[nodiscard]] bool may_stream_to(uint32_t protocol_version) const;
};

}  // namespace rangefs
