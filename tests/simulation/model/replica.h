#pragma once

#include "replication/core/log_stream_receiver.h"
#include "replication/core/log_stream_sender.h"
#include "simulation/model/frontend.h"
#include "simulation/model/stepped_store.h"

namespace rangefs::simulation {

class ReplicaHost;

/// What the members of a group share: etcd, and each other's addresses.
struct GroupEnvironment {
  Host etcd_host;
  std::optional<GroupState> etcd_value;
  std::map<std::string, ReplicaHost*> replicas;
  Epoch last_serving_epoch = 0;
};

/// One member of a group: the production GroupMember, log stream, LogStore and NfsServer, joined by
/// a driver that does with events what the production driver does with threads and sockets.
class ReplicaHost final : private ReplicaStorage {
 public:
  ReplicaHost(World& world, GroupEnvironment& group, const std::string& name);

  void start_process();
  /// Starts the process again after `downtime`.
  void end_process(Duration downtime);
  /// Starts a planned switchover if this is the primary.
  void switch_over();
  void prepare_stop() {
    if (frontend_) frontend_->prepare_stop();
  }
  /// These two need a stopped process.
  void replace_disk();
  /// Returns false if no image was saved.
  bool restore_disk_image();
  /// Copies the store of a standby.
  void save_disk_image();
  [[nodiscard]] bool has_disk_image() const { return disk_image_ != nullptr; }
  /// False if the image precedes a snapshot that gave the disk a new ID.
  [[nodiscard]] bool has_image_of_current_disk() const {
    return has_disk_image() && disk_image_id_ == disk_id_;
  }

  [[nodiscard]] bool is_running() const { return member_.has_value(); }
  [[nodiscard]] bool is_primary() const { return role_.kind == Role::Kind::kPrimary; }
  [[nodiscard]] DiskState get_disk_state() const;
  Host& get_host() { return host_; }
  SteppedStore& get_stepped_store() { return store_; }

 private:
  /// The primary's end of the connection from one standby.
  struct Stream {
    std::shared_ptr<Link> link;
    ReplicaHost* standby = nullptr;
    LogStreamSender sender;
    bool is_streaming = false;
    std::unique_ptr<SnapshotReader> snapshot;
  };

  /// As the exit notifier does, unless the whole machine has failed.
  void send_exit_notices();
  void run_timer();
  void advance_member();
  void request_etcd(const EtcdRequest& request);
  void change_role(const Role& role);

  // ReplicaStorage.
  [[nodiscard]] DiskState get_state() const override { return get_disk_state(); }
  [[nodiscard]] LogStore* get_store() override { return store_.get_store(); }
  IoResult<> reopen_store() override;
  IoResult<bool> rewind_log(LogPosition position) override;
  IoResult<std::unique_ptr<SnapshotInstaller>> create_installer(bool needs_full_copy) override;
  IoResult<> discard_identity() override;
  void set_lacks_snapshot_space(bool /*lacks_space*/) override {}

  void check_quorum();
  [[nodiscard]] bool check_may_reply();

  // The primary's side of a stream.
  void accept_stream(const std::shared_ptr<Link>& link, ReplicaHost& standby, Epoch epoch);
  void answer_request(const Replica& replica, const LogRequest& request);
  void check_rewind(LogPosition position);
  void start_snapshot(const std::string& name, const std::string& manifest);
  /// Returns false if the stream cannot continue.
  bool send_stream_data(Stream& stream);
  void close_stream(const std::string& name);

  // The standby's side.
  void connect_to_primary();
  void close_primary_link();
  void request_log();
  void request_snapshot();
  void receive_snapshot_chunk(const std::string& chunk);
  void receive_batch(const StreamBatch& batch);
  void acknowledge_durable_position();

  std::optional<ExitNotice> exit_notice_;  ///< Once this process has served.
  World& world_;
  Scheduler& scheduler_;
  GroupEnvironment& group_;
  Host host_;
  ServerAddress& address_;
  SteppedStore store_;
  uint64_t disk_id_;
  std::shared_ptr<MemoryDisk> disk_image_;
  uint64_t disk_image_id_ = 0;
  uint64_t restored_disk_id_ = 0;

  std::optional<GroupMember> member_;
  Role role_;
  uint64_t etcd_request_number_ = 0;
  std::unique_ptr<Frontend> frontend_;
  bool is_stepping_down_ = false;
  std::map<std::string, Stream> streams_;

  std::shared_ptr<Link> primary_link_;
  bool is_following_log_ = false;
  LogPosition acknowledged_position_ = 0;
  LogPosition received_commit_position_ = 0;
  std::optional<LogStreamReceiver> receiver_;
  std::optional<DiskState> state_during_snapshot_;
};

}  // namespace rangefs::simulation
