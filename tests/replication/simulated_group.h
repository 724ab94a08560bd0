#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "replication/core/group_member.h"

namespace rangefs {

/// GroupMembers in virtual time, with a model of their logs, the network and etcd. The primary
/// writes continuously. Every step checks that at most one primary may reply, that no reply comes
/// from an earlier epoch than another, and that no acknowledged entry is lost.
class SimulatedGroup {
 public:
  struct Disk {
    uint64_t disk_id = 0;
    std::string store_id;
    std::vector<uint64_t> log;  ///< Positions. Each epoch has one writer, so they identify entries.
    size_t durable_count = 0;
    bool is_old_image = false;
    bool is_standalone = false;
    GroupProgress progress;
  };
  struct Node {
    std::string name;
    Disk disk;
    std::unique_ptr<GroupMember> member;  ///< Null while the process is down.
    uint64_t process_id = 0;
    Epoch promoted_epoch = 0;
    bool is_promoted = false;  ///< Stays true after a demotion, until the log is durable.
    bool is_paused = false;
    bool is_disk_stalled = false;
    bool is_out_of_space = false;
    uint32_t protocol_version = 1;  ///< Applies at the next `start_node`.
    Duration previous_lease{};      ///< Likewise.
    std::optional<Duration> lease;  ///< Likewise. These two replace the group's settings.
    std::optional<bool> commits_on_all;
    std::set<std::string> unconfigured_members;  ///< Likewise.
    double clock_rate = 1;
    Duration clock_offset{};
    Duration send_delay{};     ///< Added to each message to another node.
    Duration sync_duration{};  ///< Added to each sync of the log.
    Duration sync_end_time{};
    double stall_fraction = 0;  ///< What the node reports to its ProcessLoad, like the next field.
    double used_core_count = 0;
    uint64_t sent_byte_count = 0;
    uint64_t small_reply_byte_count = 0;
    uint64_t reported_loss_percent = 0;  ///< TCP hides the loss itself.
    SegmentCounts segment_counts;
  };

  SimulatedGroup(uint64_t seed, size_t node_count, bool commits_on_all = false);

  void run_for(Duration duration);
  /// Returns the elapsed time, or `Duration::max()` if `timeout` passes first.
  Duration run_until(const std::function<bool()>& predicate, Duration timeout);
  /// The time until an entry that is written from now on is acknowledged.
  Duration measure_write_stall();

  void start_node(Node& node);
  /// Loses a random part of the entries that are not durable.
  void crash_node(Node& node);
  [[nodiscard]] Disk make_empty_disk();
  /// Gives the node the data of a single server. Call it before any time has passed.
  void set_standalone_data(Node& node);
  void step_down(Node& node, const std::string& successor);
  /// The node that may reply now, or null.
  [[nodiscard]] Node* find_serving_node();
  [[nodiscard]] bool holds_acknowledged_entries(const Disk& disk) const;
  /// Whether etcd lists the node's current disk, and that disk holds every acknowledged entry.
  [[nodiscard]] bool is_intact(const Node& node) const;
  [[nodiscard]] bool are_all_intact() const;
  [[nodiscard]] Duration get_lease() const {
    return GroupTiming::get_default_lease(commits_on_all_);
  }
  [[nodiscard]] std::string describe_nodes() const;
  [[nodiscard]] TimePoint get_local_time(const Node& node) const;
  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  std::vector<Node> nodes;
  std::optional<GroupState> etcd_state;
  std::set<std::pair<std::string, std::string>> cut_links;  ///< (sender, recipient) or "etcd".
  /// The percentage of messages that are lost, duplicated, or delayed by up to three leases.
  uint64_t disorder_percent = 0;
  Duration etcd_request_delay{};
  bool reports_unsent_requests = false;  ///< As `EtcdReply::is_without_effect`.
  bool is_etcd_restored = false;         ///< Its voters may then lack acknowledged entries.
  /// A message that finds its recipient paused is tried again after less than this.
  uint64_t redelivery_milliseconds = 200;
  /// Batches of these nodes do not arrive, unlike their heartbeats.
  std::set<std::string> nodes_with_lost_batches;
  uint64_t entry_size = 4096;
  int entries_per_tick = 1;
  uint64_t small_reply_bytes_per_tick = 0;
  /// As ReplicaNode does. Otherwise a slow primary steps down with entries in flight.
  bool stops_log_before_handover = false;
  /// `step_down` only begins a HandoverClaim, as a switchover does.
  bool claims_before_handover = false;
  uint64_t epoch_count = 0;  ///< How many epochs etcd has recorded.
  std::string violation;     ///< The first one.

 private:
  void schedule_event(Duration delay, std::function<void()> event);
  void send_message(const std::string& sender, Node& recipient,
                    const std::function<void()>& deliver);
  void deliver_when_running(Node& node, uint64_t process_id, const std::function<void()>& deliver);
  [[nodiscard]] Duration draw_delay();
  Node& get_node(const std::string& name) { return nodes.at(name.at(0) - 'a'); }
  void tick_node(Node& node);
  void sync_log(Node& node);
  void advance_node(Node& node);
  void send_etcd_request(Node& node, const EtcdRequest& request);
  void pull_log(Node& standby, const Role& role);
  void install_snapshot(Node& standby, const Disk& source);
  void check_entry_versions(const Node& standby, const std::vector<uint64_t>& entries);
  void check_replies();
  void check_in_sync_set();
  void report_violation(const std::string& description);

  bool commits_on_all_;
  std::mt19937_64 random_;
  Duration now_{};
  std::multimap<Duration, std::function<void()>> events_;
  std::vector<uint64_t> acknowledged_log_;
  Duration acknowledged_write_time_{};
  std::map<uint64_t, Duration> write_times_;
  Epoch replying_epoch_ = 0;
  std::map<uint64_t, uint32_t> entry_versions_;  ///< By position.
};

}  // namespace rangefs
