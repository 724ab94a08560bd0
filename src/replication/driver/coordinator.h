#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/pause_aware_clock.h"
#include "replication/core/group_member.h"
#include "replication/driver/exit_watch.h"
#include "replication/membership/group_state_client.h"
#include "replication/membership/process_counter.h"
#include "replication/membership/replica_disk.h"
#include "replication/transport/group_config.h"
#include "replication/transport/peer_network.h"
#include "wire/member_list.h"

namespace rangefs {

inline constexpr std::chrono::milliseconds kMaxInSyncLag{100};

struct MemberStatus {
  std::string name;
  bool is_reachable = false;
  /// `is_following`, and has every committed entry or trails by at most `kMaxInSyncLag`.
  bool is_in_sync = false;
  LogTail tail;
  std::string catch_up;  ///< The progress of a snapshot to or from this process, or empty.
  bool is_out_of_space = false;
  uint32_t protocol_version = 0;  ///< 0 if the member is unreachable.
  bool is_slow = false;
  bool is_unsupported = false;  ///< It is refused because of its version.
  bool is_voter = false;
  /// A voter that is not known to be silent, nor to have restarted since it last caught up.
  bool is_following = false;
  std::optional<Duration> lag;  ///< See GroupMember::list_lags.
};

/// The group as one member sees it.
struct GroupStatus {
  std::string group;
  std::string node;
  Epoch epoch = 0;
  std::string primary;
  bool is_serving = false;
  bool is_etcd_available = false;
  std::string etcd_error;             ///< Why the last request failed, or empty.
  std::string etcd_fault;             ///< See GroupMember::describe_etcd_fault.
  std::string unavailability_reason;  ///< See GroupMember::describe_unavailability.
  bool commits_on_majority = false;
  std::vector<MemberStatus> members;
};

/// Drives a GroupMember with PauseAwareClock, etcd and the peer network. Thread-safe.
class Coordinator {
 public:
  using Action = absl::FunctionRef<void(GroupMember&, TimePoint now)>;
  using Predicate = absl::FunctionRef<bool(const GroupMember&)>;

  /// The arguments must outlive this object.
  Coordinator(const GroupConfig& config, std::string name, const ReplicaDisk& disk,
              ExitWatch& exit_watch, Duration previous_lease);

  /// Starts the threads. `network` must stay valid until `stop` returns.
  void start(PeerNetwork& network);
  void stop();

  /// Runs `action` under the mutex, then the member's timers and effects.
  void update_member(Action action);
  void receive_heartbeat(const Heartbeat& heartbeat);
  void receive_exit_notice(const std::string& sender, const ExitNotice& notice);
  /// See `GroupView::members`.
  [[nodiscard]] bool is_member(const std::string& name);
  /// Member `name` has connected with a version below `kMinPeerProtocolVersion`.
  void record_unsupported_member(const std::string& name);
  /// Tells the member whether etcd has its state and accepts writes. Blocks until etcd answers, or
  /// returns false.
  bool probe_etcd();
  /// From the endpoint that answers first. Absent after the standby timeout. One call at a time.
  std::optional<std::vector<EtcdClient::Entry>> read_etcd_entries(std::vector<std::string> keys);
  /// The commit path: runs no timers. The caller must pass a result to the store of `epoch`.
  [[nodiscard]] std::optional<CommitPositions> record_acknowledgement(Epoch epoch,
                                                                      const Replica& replica,
                                                                      LogPosition position);
  /// Samples the packet loss of `channel`, the log stream to or from `member`, while it exists.
  void watch_stream(const std::string& member, const std::shared_ptr<Channel>& channel);
  /// Counts the batch if no other stream has reached `last_position`. Takes no mutex.
  void record_sent_batch(LogPosition last_position, size_t byte_count);
  /// Takes the commit position of a batch that the log has. Takes no mutex.
  void record_received_commit(LogPosition position) { received_commit_position_ = position; }
  void record_reply(size_t byte_count);
  /// Returns whether the group is still a single copy.
  bool record_local_position(Epoch epoch, LogPosition position);
  /// Returns false if `stop_token` or the timeout ends the wait.
  bool wait_until(const std::stop_token& stop_token, Duration timeout, Predicate predicate);

  /// The current role, and a source that is stopped when the role changes or must be handed over.
  std::pair<Role, std::stop_source> get_role();
  /// Until the next call, `store` (which may be null) receives the commit positions of `epoch`.
  void set_primary_store(Epoch epoch, LogStore* store);
  void record_service_start(Epoch epoch);
  /// Whether that was called for the current epoch. Only for an Action or Predicate.
  [[nodiscard]] bool has_started_service(const GroupMember& member) const {
    return member.may_serve() && member.get_state()->epoch == service_epoch_;
  }
  /// The heartbeats of the next seconds carry `record`.
  void announce_handover(HandoverRecord record);
  /// Empty unless the primary of the previous epoch has announced them.
  [[nodiscard]] std::vector<int64_t> get_predecessor_rule_times();
  /// Lower bounds of the last positions passed to that store. Takes no mutex.
  [[nodiscard]] CommitPositions get_commit_positions() const {
    return {published_position_, published_remote_position_};
  }
  /// Whether the primary of `epoch` holds its lease. Takes no mutex.
  [[nodiscard]] bool may_reply(Epoch epoch) const {
    // The deadline is loaded first: a later epoch is published before its deadline.
    const TimePoint deadline = lease_deadline_.load();
    return primary_epoch_.load() == epoch && PauseAwareClock::now() < deadline &&
           !exit_watch_.is_fenced();
  }

  /// Shows `progress` in the status and, once a second, in the log. Null ends the report.
  void report_catch_up(const std::string& member, const SnapshotProgress* progress);
  [[nodiscard]] GroupStatus get_status();
  /// The members in the configuration of the latest primary that this process has heard from, or
  /// else in its own. Configurations differ while a member is added or removed.
  [[nodiscard]] MemberList get_member_list();

 private:
  struct PendingRequest {
    EtcdRequest request;
    TimePoint deadline;
    size_t failure_count = 0;
    size_t ineffective_count = 0;  ///< The failures that have not changed etcd, and never will.
  };
  struct PendingRead {
    std::vector<std::string> keys;
    std::optional<std::vector<EtcdClient::Entry>> entries;
  };

  /// Fails if etcd does, and once it has told the member of a later state of this process.
  EtcdClient::Result<void> check_process_counter(EtcdClient& etcd, bool should_advance);
  /// Fails once it has told the member of a suspension that only etcd's clock shows.
  EtcdClient::Result<void> check_etcd_clock(EtcdClient& etcd);
  void advance_process_counter();
  void publish_commit();
  /// Publishes the lease, and returns the positions if the store must get them.
  std::optional<CommitPositions> take_commit_positions();
  void adopt_member_list(const Heartbeat& heartbeat);
  [[nodiscard]] std::string describe_etcd_errors() const;
  [[nodiscard]] std::string describe_unavailability(TimePoint now) const;
  void log_changes(TimePoint now);
  void log_slow_members(const std::vector<std::string>& names);
  void run_timer_thread(const std::stop_token& stop_token);
  void log_stalls(LogPosition durable_position, TimePoint now);
  void run_etcd_requests(const std::stop_token& stop_token, const std::string& endpoint);
  /// Sets `may_take_effect` unless a failure certainly leaves etcd unchanged.
  tl::expected<EtcdReply, std::string> execute_etcd_request(GroupStateClient& etcd,
                                                            const EtcdRequest& request,
                                                            bool& may_take_effect);
  void execute_etcd_read(EtcdClient& etcd, PendingRead& read);

  const GroupConfig& config_;
  const std::string name_;
  const ReplicaDisk& disk_;
  ExitWatch& exit_watch_;
  const uint64_t process_id_;
  ProcessCounter process_counter_;
  std::atomic<bool> has_checked_counter_ = false;
  std::atomic<TimePoint> lease_deadline_ = TimePoint::min();
  std::atomic<Epoch> primary_epoch_ = 0;
  alignas(64) std::atomic<LogPosition> published_position_ = 0;
  std::atomic<LogPosition> published_remote_position_ = 0;
  std::atomic<LogPosition> received_commit_position_ = 0;
  std::atomic<LogPosition> sent_position_ = 0;
  std::atomic<uint64_t> sent_byte_count_ = 0;
  std::atomic<uint64_t> reply_byte_count_ = 0;
  std::atomic<uint64_t> small_reply_byte_count_ = 0;

  std::mutex mutex_;
  std::condition_variable_any member_condition_;
  std::condition_variable_any etcd_condition_;
  GroupMember member_;
  Duration uncounted_time_{};  ///< The steps of the clock that `member_` knows of.
  PeerNetwork* network_ = nullptr;
  LogStore* primary_store_ = nullptr;
  Epoch service_epoch_ = 0;
  HandoverRecord own_handover_;
  TimePoint own_handover_expiry_;
  HandoverRecord received_handover_;
  Role role_;
  std::stop_source role_source_;
  std::shared_ptr<PendingRequest> etcd_request_;  ///< Null once it is answered.
  std::shared_ptr<PendingRead> etcd_read_;
  std::map<std::string, std::string> etcd_errors_;  ///< By endpoint; empty after a success.
  std::map<std::string, std::string> catch_up_;
  std::set<std::string> unsupported_members_;
  MemberList member_list_;
  std::map<std::string, std::weak_ptr<Channel>> streams_;
  TimePoint next_catch_up_log_time_;
  GroupState logged_state_;
  std::vector<std::string> logged_slow_members_;
  TimePoint update_time_ = TimePoint::max();
  LogPosition committed_position_ = 0;
  TimePoint commit_time_;                     ///< When that last advanced, or nothing was pending.
  std::vector<std::string> commit_blockers_;  ///< Once the current wait is long enough to log.
  std::string sampled_unavailability_reason_;
  size_t unavailability_sample_count_ = 0;
  TimePoint unavailability_log_time_;

  std::mutex etcd_probe_mutex_;  ///< Held during a request, unlike `mutex_`.
  GroupStateClient etcd_probe_client_;
  LogPosition counted_position_ = 0;  ///< Of the log when `process_counter_` last advanced.

  std::jthread timer_thread_;
  std::jthread etcd_probe_thread_;
  std::vector<std::jthread> etcd_threads_;
};

}  // namespace rangefs
