#include "simulation/model/replica.h"

#include "base/check.h"
#include "replication/core/log_conflict.h"
#include "wire/xdr.h"

namespace rangefs::simulation {

ReplicaHost::ReplicaHost(World& world, GroupEnvironment& group, const std::string& name)
    : world_(world),
      scheduler_(world.scheduler),
      group_(group),
      host_(scheduler_, name, world.parameters.max_latency),
      address_(world.servers.emplace_back(ServerAddress{&host_})),
      store_(world, host_, [this] { advance_member(); }),
      disk_id_(scheduler_.draw_bits()) {
  group.replicas[name] = this;
}

void ReplicaHost::start_process() {
  GroupMemberOptions options{.name = host_.get_name(), .process_id = scheduler_.draw_bits() | 1};
  options.commits_on_all = world_.parameters.commits_on_all;
  options.timing.lease = GroupTiming::get_default_lease(options.commits_on_all);
  for (const auto& [name, replica] : group_.replicas) options.members.push_back(name);
  member_.emplace(std::move(options), host_.read_clock());
  RANGEFS_CHECK(reopen_store());
  run_timer();
}

void ReplicaHost::send_exit_notices() {
  const std::optional<ExitNotice> notice = std::exchange(exit_notice_, std::nullopt);
  if (!notice) return;
  for (const auto& entry : group_.replicas) {
    ReplicaHost& peer = *entry.second;
    if (&peer == this || scheduler_.draw_percent(40)) continue;
    const bool is_delayed = !world_.is_stopping && scheduler_.draw_percent(30);
    host_.send_datagram(peer.host_, is_delayed ? scheduler_.draw_skewed_duration(3s) : Duration{},
                        [&peer, notice] {
                          if (!peer.member_) return;
                          peer.scheduler_.count_event("exit_notices");
                          peer.member_->receive_exit_notice(*notice, peer.host_.read_clock());
                          peer.advance_member();
                        });
  }
}

void ReplicaHost::end_process(Duration downtime) {
  send_exit_notices();
  frontend_.reset();
  streams_.clear();
  receiver_.reset();
  state_during_snapshot_.reset();
  primary_link_.reset();
  is_following_log_ = is_stepping_down_ = false;
  member_.reset();
  received_commit_position_ = 0;
  role_ = {};
  ++etcd_request_number_;
  store_.close_store();
  host_.end_process();
  host_.schedule(downtime, [this] { start_process(); });
}

void ReplicaHost::replace_disk() {
  store_.replace_disk(std::make_shared<MemoryDisk>());
  disk_id_ = scheduler_.draw_bits();
}

void ReplicaHost::save_disk_image() {
  LogStore* store = store_.get_store();
  if (store == nullptr || is_primary() || store->get_last_position() == 0) return;
  const auto image = std::make_shared<MemoryDisk>();
  const auto installer = SnapshotInstaller::create(image, store_.make_options(StoreRole::kStandby));
  RANGEFS_CHECK(installer);
  const auto reader = store->create_snapshot((*installer)->get_manifest());
  RANGEFS_CHECK(reader);
  for (bool is_complete = false; !is_complete;) {
    const auto chunk = (*reader)->read_chunk();
    RANGEFS_CHECK(chunk || store->run_pending_tasks());
    if (chunk) is_complete = (*installer)->install_chunk(*chunk).value();
  }
  disk_image_ = image;
  disk_image_id_ = disk_id_;
}

bool ReplicaHost::restore_disk_image() {
  if (!disk_image_) return false;
  store_.replace_disk(std::exchange(disk_image_, nullptr));
  disk_id_ = restored_disk_id_ = disk_image_id_;
  return true;
}

IoResult<> ReplicaHost::reopen_store() {
  state_during_snapshot_.reset();
  const auto result = store_.open_store(StoreRole::kStandby);
  if (!result && result.error().kind != IoErrorKind::kIncompleteSnapshot) {
    scheduler_.report_violation("data: the store does not open: {}", result.error().message);
  }
  return {};
}

IoResult<bool> ReplicaHost::rewind_log(LogPosition position) {
  store_.close_store();
  const bool is_rewound =
      rewind_store(*store_.get_disk(), position, store_.make_options(StoreRole::kStandby))
          .has_value();
  scheduler_.trace("{} rewinds to position {}{}", host_.get_name(), position,
                   is_rewound ? "" : " and fails");
  scheduler_.count_event(is_rewound ? "rewinds" : "failed_rewinds");
  world_.invite_fault(200);
  return reopen_store().map([&] { return is_rewound; });
}

IoResult<std::unique_ptr<SnapshotInstaller>> ReplicaHost::create_installer(
    bool /*needs_full_copy*/) {
  state_during_snapshot_ = get_disk_state();
  state_during_snapshot_->is_ready = false;
  store_.close_store();
  return SnapshotInstaller::create(store_.get_disk(), store_.make_options(StoreRole::kStandby));
}

IoResult<> ReplicaHost::discard_identity() {
  disk_id_ = scheduler_.draw_bits();
  if (state_during_snapshot_) state_during_snapshot_ = {.is_ready = true, .disk_id = disk_id_};
  return {};
}

DiskState ReplicaHost::get_disk_state() const {
  if (state_during_snapshot_) return *state_during_snapshot_;
  DiskState state{.is_ready = true, .disk_id = disk_id_};
  if (const LogStore* store = store_.get_store()) {
    state.store_id = view_bytes(store->get_store_id());
    state.tail = {get_epoch(store->get_last_position()), store->get_last_position()};
    state.durable_position = store->get_local_durable_position();
    state.is_promoted = is_primary();
    state.received_commit_position = received_commit_position_;
  }
  return state;
}

void ReplicaHost::run_timer() {
  advance_member();
  if (role_.kind == Role::Kind::kStandby && !primary_link_) connect_to_primary();
  host_.schedule(scheduler_.draw_duration(20ms, 50ms), [this] { run_timer(); });
}

void ReplicaHost::advance_member() {
  GroupEffects effects = member_->run_timers(get_disk_state(), host_.read_clock());
  if (effects.etcd_request) request_etcd(*effects.etcd_request);
  for (Heartbeat& heartbeat : effects.heartbeats) {
    ReplicaHost& peer = *group_.replicas.at(heartbeat.recipient);
    const bool is_delayed = !world_.is_stopping && scheduler_.draw_percent(1);
    host_.send_datagram(peer.host_, is_delayed ? scheduler_.draw_skewed_duration(3s) : Duration{},
                        [&peer, heartbeat = std::move(heartbeat)] {
                          if (!peer.member_) return;
                          peer.member_->receive_heartbeat(heartbeat, peer.host_.read_clock());
                          peer.advance_member();
                        });
  }
  if (const Role role = member_->get_role(); role != role_) change_role(role);
  acknowledge_durable_position();
  if (!is_primary()) return;

  std::vector<std::string> failed_names;
  for (auto& [name, stream] : streams_) {
    if (!send_stream_data(stream)) failed_names.push_back(name);
  }
  for (const std::string& name : failed_names) close_stream(name);
  if (!member_->is_established() || is_stepping_down_) return;
  LogStore& store = *store_.get_store();
  const LogPosition durable_position = store.get_durable_position();
  const CommitPositions positions = member_->get_commit_positions();
  store.set_commit_positions(positions.with_local_disk, positions.without_local_disk);
  if (store.get_durable_position() != durable_position) store_.wake_tasks();
  check_quorum();
  if (frontend_) return;
  exit_notice_ = {role_.epoch, member_->get_state()->primary_process_id};
  frontend_ = std::make_unique<Frontend>(
      world_, address_, store, [this] { return check_may_reply(); },
      [this] { store_.wake_tasks(); });
}

// An election follows etcd's value, whether or not this member knows it.
void ReplicaHost::check_quorum() {
  const GroupState& state = *group_.etcd_value;
  const LogPosition commit_position = store_.get_store()->get_durable_position();
  if (state.epoch != role_.epoch || get_epoch(commit_position) != role_.epoch) return;
  if (commit_position > store_.get_store()->get_local_durable_position()) {
    scheduler_.count_event("commits_without_local_disk");
  }
  const size_t copy_count = std::ranges::count_if(state.in_sync, [&](const Replica& replica) {
    const ReplicaHost& peer = *group_.replicas.at(replica.name);
    const LogStore* store = peer.store_.get_store();
    return store == nullptr || peer.disk_id_ != replica.disk_id ||
           peer.disk_id_ == peer.restored_disk_id_ ||
           store->get_local_durable_position() >= commit_position;
  });
  if (copy_count < state.get_quorum_size()) {
    scheduler_.report_violation("data: only {} of {} voters have committed position {}", copy_count,
                                state.in_sync.size(), commit_position);
  }
}

bool ReplicaHost::check_may_reply() {
  if (host_.read_clock() >= member_->get_lease_deadline()) return false;
  if (role_.epoch < group_.last_serving_epoch) {
    scheduler_.report_violation("failover: {} serves epoch {} after epoch {} has served",
                                host_.get_name(), role_.epoch, group_.last_serving_epoch);
  }
  group_.last_serving_epoch = role_.epoch;
  return true;
}

// A request that times out may still take effect, when the partition ends.
void ReplicaHost::request_etcd(const EtcdRequest& request) {
  const auto deliver_reply = [this, number = ++etcd_request_number_](const EtcdReply& reply) {
    if (number != etcd_request_number_) return;
    ++etcd_request_number_;
    member_->receive_etcd_reply(reply, host_.read_clock());
    advance_member();
  };
  host_.schedule(1s, [deliver_reply] { deliver_reply({}); });
  if (request.desired && !world_.is_stopping && scheduler_.draw_percent(10)) {
    group_.etcd_host.block_output(&host_, scheduler_.draw_skewed_duration(2s));
  }
  const Duration block = host_.get_block_end(group_.etcd_host) - scheduler_.get_time();
  if (block > Duration{} && scheduler_.draw_percent(50)) return;
  scheduler_.schedule(std::max(block, Duration{}) + host_.draw_latency(), [=, this] {
    std::optional<GroupState>& value = group_.etcd_value;
    if (request.desired && request.expected == value) {
      value = request.desired;
      world_.invite_fault(200);
      std::string names;
      for (const Replica& replica : value->in_sync) names += " " + replica.name;
      scheduler_.trace("etcd: epoch {}, primary {}, in sync:{}", value->epoch, value->primary,
                       names);
    }
    group_.etcd_host.send_datagram(host_, {}, [deliver_reply, value] {
      deliver_reply({.is_available = true, .state = value});
    });
  });
}

void ReplicaHost::change_role(const Role& role) {
  scheduler_.trace("{} has role {} in epoch {}, at position {}", host_.get_name(),
                   fmt::underlying(role.kind), role.epoch, get_disk_state().tail.position);
  if (is_primary()) {
    frontend_.reset();
    while (!streams_.empty()) close_stream(streams_.begin()->first);
    is_stepping_down_ = false;
    RANGEFS_CHECK(reopen_store());
  }
  close_primary_link();
  receiver_.emplace(static_cast<ReplicaStorage&>(*this));
  role_ = role;
  if (!is_primary()) return;
  LogStore& store = *store_.get_store();
  if (const auto result = store.promote(role.epoch); !result) {
    scheduler_.report_violation("failover: promotion failed: {}", result.error().message);
  }
  member_->set_epoch_start(role.epoch, store.get_last_position());
  store_.wake_tasks();
}

void ReplicaHost::switch_over() {
  if (!frontend_) return;
  const auto successor = member_->find_successor({}, host_.read_clock());
  if (!successor) return;
  scheduler_.trace("{} switches over to {}", host_.get_name(), *successor);
  scheduler_.count_event("switchovers");
  frontend_->prepare_stop();
  is_stepping_down_ = true;
  frontend_.reset();
  host_.schedule(scheduler_.draw_skewed_duration(200ms), [this, successor, role = role_] {
    if (role != role_) return;
    member_->step_down(*successor, host_.read_clock());
    advance_member();
  });
}

void ReplicaHost::accept_stream(const std::shared_ptr<Link>& link, ReplicaHost& standby,
                                Epoch epoch) {
  if (!is_primary() || epoch != role_.epoch) return link->close(host_);
  const std::string& name = standby.host_.get_name();
  close_stream(name);
  link->set_close_handler(host_, [this, name] { close_stream(name); });
  streams_.emplace(name, Stream{link, &standby, {*store_.get_store(), GroupTiming{}}});
}

void ReplicaHost::answer_request(const Replica& replica, const LogRequest& request) {
  Stream& stream = streams_.at(replica.name);
  ReplicaHost* standby = stream.standby;
  const LogStreamSender::Answer answer = stream.sender.answer_request(request);
  if (answer.kind == LogStreamSender::Answer::Kind::kStream) {
    stream.is_streaming = true;
    return advance_member();
  }
  scheduler_.trace("{} cannot follow from position {}", replica.name, request.cursor.position);
  if (answer.kind == LogStreamSender::Answer::Kind::kRewind) {
    return stream.link->send(host_, [standby, position = answer.fork_position] {
      standby->check_rewind(position);
      RANGEFS_CHECK(standby->receiver_->receive_rewind(position));
      standby->request_log();
    });
  }
  member_->record_stream_failure(role_.epoch, replica.name);
  if (!member_->may_overwrite(replica)) return close_stream(replica.name);
  stream.link->send(host_, [standby] { standby->request_snapshot(); });
}

// Within the assumptions, no member has a reason to stay out.
void ReplicaHost::check_rewind(LogPosition position) {
  if (has_log_conflict({.own_position = store_.get_store()->get_last_position(),
                        .committed_position = member_->get_progress().committed_position,
                        .primary_epoch = role_.epoch,
                        .fork_position = position})) {
    scheduler_.report_violation("data: {} rewinds past its committed position to {}",
                                host_.get_name(), position);
  }
}

void ReplicaHost::start_snapshot(const std::string& name, const std::string& manifest) {
  auto reader = store_.get_store()->create_snapshot(manifest);
  RANGEFS_CHECK(reader.has_value());
  streams_.at(name).snapshot = std::move(*reader);
}

bool ReplicaHost::send_stream_data(Stream& stream) {
  ReplicaHost* standby = stream.standby;
  if (stream.snapshot) {
    const auto chunk = stream.snapshot->read_chunk();
    if (!chunk) {
      store_.wake_tasks();
      return chunk.error().kind == IoErrorKind::kWouldBlock;
    }
    if (chunk->empty()) return false;
    stream.link->send(host_, [standby, chunk] { standby->receive_snapshot_chunk(*chunk); });
  }
  while (stream.is_streaming) {
    const auto batch =
        stream.sender.take_batch(member_->get_commit_positions(), host_.read_clock());
    if (!batch) return false;
    if (!*batch) break;
    stream.link->send(host_, [standby, bytes = std::string{(*batch)->bytes},
                              commit_position = (*batch)->commit_position] {
      standby->receive_batch({commit_position, bytes});
    });
  }
  return true;
}

void ReplicaHost::close_stream(const std::string& name) {
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return;
  stream->second.link->close(host_);
  member_->record_stream_failure(role_.epoch, name);
  streams_.erase(stream);
}

void ReplicaHost::connect_to_primary() {
  ReplicaHost& primary = *group_.replicas.at(role_.primary);
  if (!primary.is_running()) return;
  const auto link = primary_link_ = Link::create(host_, primary.host_);
  link->set_close_handler(host_, [this] { close_primary_link(); });
  link->send(host_, [this, &primary, weak_link = std::weak_ptr{link}, epoch = role_.epoch] {
    primary.accept_stream(weak_link.lock(), *this, epoch);
  });
  request_log();
}

void ReplicaHost::close_primary_link() {
  if (primary_link_) primary_link_->close(host_);
  primary_link_.reset();
  is_following_log_ = false;
  acknowledged_position_ = 0;
  if (receiver_) RANGEFS_CHECK(receiver_->end_snapshot(UINT64_MAX));
}

void ReplicaHost::request_log() {
  const std::optional<LogRequest> request = receiver_->make_request();
  if (!request) return request_snapshot();
  primary_link_->send(host_, [primary = group_.replicas.at(role_.primary),
                              replica = Replica{host_.get_name(), disk_id_},
                              request = *request] { primary->answer_request(replica, request); });
}

void ReplicaHost::request_snapshot() {
  const TimePoint now = host_.read_clock();
  if (member_->find_reachable_peer(role_.primary, now) == nullptr) return close_primary_link();
  const bool keeps_store = member_->must_keep_store(now);
  if (keeps_store) scheduler_.count_event("snapshots_beside_a_store");
  primary_link_->send(host_, [primary = group_.replicas.at(role_.primary), name = host_.get_name(),
                              manifest = receiver_->begin_snapshot(keeps_store).value()] {
    primary->start_snapshot(name, manifest);
  });
}

void ReplicaHost::receive_snapshot_chunk(const std::string& chunk) {
  const auto is_complete = receiver_->receive_snapshot_chunk(chunk);
  if (!is_complete) {
    scheduler_.report_violation("data: a snapshot is invalid: {}", is_complete.error().message);
  } else if (*is_complete) {
    scheduler_.trace("{} has installed a snapshot", host_.get_name());
    scheduler_.count_event("snapshots");
    close_primary_link();
  }
}

void ReplicaHost::receive_batch(const StreamBatch& batch) {
  is_following_log_ = true;
  if (!receiver_->receive_batch(batch)) return close_primary_link();
  received_commit_position_ = batch.commit_position;
  if (batch.bytes.empty()) acknowledged_position_ = 0;  // A keepalive gets an answer.
  store_.wake_tasks();
  acknowledge_durable_position();
}

void ReplicaHost::acknowledge_durable_position() {
  if (!is_following_log_) return;
  const LogPosition position = store_.get_store()->get_local_durable_position();
  if (std::exchange(acknowledged_position_, position) == position) return;
  primary_link_->send(host_, [primary = group_.replicas.at(role_.primary), epoch = role_.epoch,
                              replica = Replica{host_.get_name(), disk_id_}, position] {
    primary->member_->record_acknowledgement(epoch, replica, position, primary->host_.read_clock());
    primary->advance_member();
  });
}

}  // namespace rangefs::simulation
