#include "replication/driver/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>

#include "base/periodic_thread.h"

namespace rangefs {
namespace {

constexpr size_t kMinBulkReplySize = 16 << 10;

GroupMemberOptions make_member_options(const GroupConfig& config, const std::string& name,
                                       uint64_t process_id, Duration previous_lease,
                                       const GroupProgress& previous_progress) {
  GroupMemberOptions options{.name = name,
                             .process_id = process_id,
                             .protocol_version = kProtocolVersion,
                             .timing = config.timing,
                             .commits_on_all = config.commits_on_all,
                             .previous_lease = previous_lease,
                             .previous_progress = previous_progress};
  for (const MemberConfig& member : config.members) options.members.push_back(member.name);
  return options;
}

Duration get_process_cpu_time() {
  return std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>{std::clock()};
}

}  // namespace

Coordinator::Coordinator(const GroupConfig& config, std::string name, const ReplicaDisk& disk,
                         ExitWatch& exit_watch, Duration previous_lease)
    : config_(config),
      name_(std::move(name)),
      disk_(disk),
      exit_watch_(exit_watch),
      process_id_(generate_random_id()),
      process_counter_(config.get_process_key(name_), process_id_),
      member_(make_member_options(config, name_, process_id_, previous_lease,
                                  disk.get_recorded_progress()),
              PauseAwareClock::now()),
      etcd_probe_client_(config.etcd, config.get_state_key(), config.timing.standby_timeout) {
  const DiskState state = disk_.get_state();
  member_list_ = {false, state.store_id, state.tail.epoch, config_.list_nfs_addresses()};
}

void Coordinator::start(PeerNetwork& network) {
  update_member([&](GroupMember&, TimePoint) { network_ = &network; });
  for (const std::string& endpoint : config_.etcd.endpoints) {
    etcd_threads_.emplace_back(
        [this, &endpoint](const std::stop_token& token) { run_etcd_requests(token, endpoint); });
  }
  timer_thread_ = std::jthread(std::bind_front(&Coordinator::run_timer_thread, this));
  etcd_probe_thread_ = start_periodic_thread([this] {
    if (probe_etcd()) advance_process_counter();
    return 2 * config_.timing.get_stall_timeout();
  });
}

bool Coordinator::probe_etcd() {
  const std::lock_guard lock(etcd_probe_mutex_);
  std::optional<GroupState> known;
  update_member([&](GroupMember& member, TimePoint) { known = member.get_state(); });
  const auto reply = etcd_probe_client_.execute_request({});
  if (!reply) return false;
  const auto write = etcd_probe_client_.probe_write();
  // The write waits for etcd's disk, so its timeout is no sign of a fault.
  const bool is_answered = write || EtcdClient::is_persistent_error(write.error());
  update_member([&](GroupMember& member, TimePoint) {
    member.check_etcd_state(known, reply->state);
    if (is_answered) member.set_etcd_write_refusal(write ? "" : write.error());
  });
  return is_answered;
}

EtcdClient::Result<void> Coordinator::check_process_counter(EtcdClient& etcd, bool should_advance) {
  const uint64_t disk_id = disk_.get_state().disk_id;
  const auto reading = process_counter_.read_counter(etcd, disk_id);
  RANGEFS_RETURN_IF_ERROR(reading);
  const std::string message = fmt::format(
      "etcd has a later state of member {}, as after the restoration of a virtual machine with its "
      "memory",
      name_);
  if (reading->finding == ProcessCounter::Finding::kLaterCount) {
    update_member([](GroupMember& member, TimePoint) { member.record_process_rollback(); });
    return tl::make_unexpected(message);
  }
  const bool has_later_process = reading->finding == ProcessCounter::Finding::kLaterProcess;
  if (has_later_process) {
    spdlog::warn("group {}: {}", config_.name, message);
    update_member([](GroupMember& member, TimePoint now) { member.record_later_process(now); });
  }
  // An etcd that refuses this write refuses a takeover too.
  if (should_advance || has_later_process) {
    static_cast<void>(process_counter_.advance_counter(etcd, disk_id, *reading));
  }
  if (has_later_process) return tl::make_unexpected(message);
  return check_etcd_clock(etcd);
}

EtcdClient::Result<void> Coordinator::check_etcd_clock(EtcdClient& etcd) {
  if (!etcd.take_clock_jump()) return {};
  const std::string message = fmt::format(
      "etcd's clock has advanced more than that of member {}, as after the restoration of a "
      "virtual machine with its memory",
      name_);
  spdlog::warn("group {}: {}", config_.name, message);
  update_member([](GroupMember& member, TimePoint now) { member.record_suspension(now); });
  return tl::make_unexpected(message);
}

// etcd keeps every value until it is compacted. While all members are voters, a takeover compares
// logs with one that remembers this process's heartbeats, so the count may rest.
void Coordinator::advance_process_counter() {
  const std::lock_guard lock(etcd_probe_mutex_);
  const LogPosition position = disk_.get_state().tail.position;
  const bool has_absent_member = wait_until({}, {}, [&](const GroupMember& member) {
    return member.is_listed_as_voter() &&
           member.get_state()->in_sync.size() < member.get_members().size();
  });
  const bool should_advance =
      !process_counter_.is_registered() || (has_absent_member && position != counted_position_);
  if (check_process_counter(etcd_probe_client_.get_etcd(), should_advance) && should_advance) {
    counted_position_ = position;
  }
}

void Coordinator::run_timer_thread(const std::stop_token& stop_token) {
  Duration interval = config_.timing.get_timer_interval();
  TimePoint previous_time = BootClock::now();
  Duration previous_cpu_time = get_process_cpu_time();
  while (!stop_token.stop_requested()) {
    const TimePoint wake_time = BootClock::now() + interval;
    std::this_thread::sleep_for(interval);
    // Excludes waits for mutexes, which this process's own load causes.
    const Duration timer_delay = BootClock::now() - wake_time;
    const Duration cpu_time = get_process_cpu_time();
    update_member([&](GroupMember& member, TimePoint now) {
      const Duration elapsed = now - std::exchange(previous_time, now);
      member.get_process_load().add_interval(
          elapsed, cpu_time - std::exchange(previous_cpu_time, cpu_time), timer_delay);
      for (const auto& [name, stream] : streams_) {
        const auto channel = stream.lock();
        member.get_packet_loss(name).add_counts(
            channel ? channel->get_segment_counts() : SegmentCounts{}, elapsed);
      }
    });
    const std::lock_guard lock(mutex_);
    interval = member_.get_timer_interval();
  }
}

void Coordinator::watch_stream(const std::string& member, const std::shared_ptr<Channel>& channel) {
  const std::lock_guard lock(mutex_);
  streams_[member] = channel;
}

void Coordinator::stop() {
  update_member([&](GroupMember&, TimePoint) { network_ = nullptr; });
  for (std::jthread& thread : etcd_threads_) thread.request_stop();
  etcd_probe_thread_ = {};
  etcd_threads_.clear();
  timer_thread_ = {};
}

void Coordinator::update_member(Action action) {
  const std::lock_guard lock(mutex_);
  const auto [now, uncounted_time] = PauseAwareClock::read_clock();
  member_.record_clock_step(uncounted_time - std::exchange(uncounted_time_, uncounted_time));
  action(member_, now);
  DiskState disk = disk_.get_state();
  disk.received_commit_position = received_commit_position_;
  disk.sent_position = sent_position_;
  disk.sent_byte_count = sent_byte_count_;
  disk.reply_byte_count = reply_byte_count_;
  disk.small_reply_byte_count = small_reply_byte_count_;
  GroupEffects effects = member_.run_timers(disk, now);
  publish_commit();
  if (Role role = member_.get_role(); role != role_) {
    role_ = std::move(role);
    std::exchange(role_source_, {}).request_stop();
  }
  if (!member_.get_planned_successor().empty() || !member_.get_claimed_successor().empty())
    role_source_.request_stop();
  if (effects.etcd_request) {
    etcd_request_ = std::make_shared<PendingRequest>(
        PendingRequest{std::move(*effects.etcd_request), now + config_.timing.standby_timeout});
    etcd_condition_.notify_all();
  }
  for (Heartbeat& heartbeat : effects.heartbeats) {
    if (heartbeat.is_primary) {
      heartbeat.nfs_addresses = config_.list_nfs_addresses();
      heartbeat.is_service_starting = !has_started_service(member_);
    }
    if (now < own_handover_expiry_) heartbeat.handover = own_handover_;
    adopt_member_list(heartbeat);
    log_slow_members(heartbeat.slow_members);
    if (network_ != nullptr) network_->post_heartbeat(std::move(heartbeat));
  }
  member_condition_.notify_all();
  log_changes(now);
  log_stalls(disk.durable_position, now);
}

void Coordinator::receive_heartbeat(const Heartbeat& heartbeat) {
  update_member([&](GroupMember& member, TimePoint now) {
    unsupported_members_.erase(heartbeat.sender);
    member.receive_heartbeat(heartbeat, now);
    adopt_member_list(heartbeat);
    if (heartbeat.handover.epoch > received_handover_.epoch)
      received_handover_ = heartbeat.handover;
  });
}

void Coordinator::receive_exit_notice(const std::string& sender, const ExitNotice& notice) {
  update_member(
      [&](GroupMember& member, TimePoint now) { member.receive_exit_notice(notice, now); });
  spdlog::warn("group {}: the process of member {}, the primary of epoch {}, has exited",
               config_.name, sender, notice.epoch);
}

bool Coordinator::is_member(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(member_.get_members(), name) > 0;
}

void Coordinator::record_unsupported_member(const std::string& name) {
  const std::lock_guard lock(mutex_);
  unsupported_members_.insert(name);
}

// A primary reads its configuration only when it starts, so an epoch has one list.
void Coordinator::adopt_member_list(const Heartbeat& heartbeat) {
  const std::optional<GroupState>& state = heartbeat.state;
  if (heartbeat.nfs_addresses.empty() || !state || state->epoch < member_list_.version) return;
  member_list_ = {false, state->store_id, state->epoch, heartbeat.nfs_addresses};
}

MemberList Coordinator::get_member_list() {
  const std::lock_guard lock(mutex_);
  return member_list_;
}

std::optional<CommitPositions> Coordinator::record_acknowledgement(Epoch epoch,
                                                                   const Replica& replica,
                                                                   LogPosition position) {
  const std::lock_guard lock(mutex_);
  const bool was_serving = member_.may_serve();
  member_.record_acknowledgement(epoch, replica, position, PauseAwareClock::now());
  if (!was_serving) member_condition_.notify_all();
  return epoch == primary_epoch_ ? take_commit_positions() : std::nullopt;
}

void Coordinator::record_sent_batch(LogPosition last_position, size_t byte_count) {
  LogPosition previous = sent_position_;
  if (last_position > previous && sent_position_.compare_exchange_strong(previous, last_position)) {
    sent_byte_count_ += byte_count;
  }
}

void Coordinator::record_reply(size_t byte_count) {
  // Keeps the shared cache line off the path of most lock replies.
  thread_local size_t pending_byte_count = 0;
  if (byte_count >= kMinBulkReplySize) {
    reply_byte_count_ += byte_count;
    return;
  }
  pending_byte_count += byte_count;
  if (pending_byte_count >= kMinBulkReplySize) {
    small_reply_byte_count_ += std::exchange(pending_byte_count, 0);
  }
}

bool Coordinator::record_local_position(Epoch epoch, LogPosition position) {
  const std::lock_guard lock(mutex_);
  member_.record_local_position(epoch, position, PauseAwareClock::now());
  publish_commit();
  return member_.get_state()->is_single_copy;
}

void Coordinator::publish_commit() {
  if (const auto positions = take_commit_positions()) {
    primary_store_->set_commit_positions(positions->with_local_disk, positions->without_local_disk);
  }
}

std::optional<CommitPositions> Coordinator::take_commit_positions() {
  const bool is_current = member_.may_serve() && primary_store_ != nullptr &&
                          member_.get_state()->epoch == primary_epoch_ && !exit_watch_.is_fenced();
  if (is_current) {
    exit_watch_.record_served_epoch({primary_epoch_, member_.get_state()->primary_process_id});
  }
  // Every reply reads this cache line, so it is written only when it changes.
  const TimePoint deadline = is_current ? member_.get_lease_deadline() : TimePoint::min();
  if (deadline != lease_deadline_.load()) lease_deadline_ = deadline;
  const CommitPositions positions = member_.get_commit_positions();
  if (!is_current || positions == get_commit_positions()) return std::nullopt;
  published_position_ = positions.with_local_disk;
  published_remote_position_ = positions.without_local_disk;
  return positions;
}

std::string Coordinator::describe_etcd_errors() const {
  if (member_.is_etcd_available()) return {};
  std::vector<std::string> errors;
  for (const auto& [endpoint, error] : etcd_errors_) {
    if (!error.empty()) errors.push_back(error);
  }
  return fmt::to_string(fmt::join(errors, "; "));
}

std::string Coordinator::describe_unavailability(TimePoint now) const {
  std::string reason = member_.describe_unavailability(now);
  if (!reason.empty() && !unsupported_members_.empty()) {
    return describe_unsupported_member(*unsupported_members_.begin());
  }
  const std::string errors = describe_etcd_errors();
  if (!reason.empty() && !errors.empty()) reason += fmt::format(" ({})", errors);
  return reason;
}

void Coordinator::log_changes(TimePoint now) {
  if (const auto handover = member_.take_handover()) {
    spdlog::warn("group {}: this member hands over to {}, because {}", config_.name,
                 handover->successor, handover->reason);
  }
  if (const auto& state = member_.get_state();
      state && (state->epoch != logged_state_.epoch || state->in_sync != logged_state_.in_sync)) {
    logged_state_ = *state;
    std::vector<std::string> names;
    for (const Replica& replica : state->in_sync) names.push_back(replica.name);
    spdlog::info("group {}: epoch {}, primary {}, voters: {}", config_.name, state->epoch,
                 state->primary, fmt::join(names, ", "));
  }
  if (now < unavailability_log_time_) return;
  unavailability_log_time_ = now + config_.timing.get_stall_timeout();
  std::string unavailability_reason = describe_unavailability(now);
  // Every change of the primary is a brief outage, so only a reason that persists is logged.
  unavailability_sample_count_ = unavailability_reason == sampled_unavailability_reason_
                                     ? unavailability_sample_count_ + 1
                                     : 1;
  if (!unavailability_reason.empty() && unavailability_sample_count_ == 2) {
    spdlog::warn("group {}: {}", config_.name, unavailability_reason);
  }
  sampled_unavailability_reason_ = std::move(unavailability_reason);
}

void Coordinator::log_slow_members(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::count(logged_slow_members_, name) > 0) continue;
    spdlog::warn("group {}: member {} is much slower than the others", config_.name, name);
  }
  logged_slow_members_ = names;
}

// Says whether a pause that clients saw came from this process, its disk or another member.
void Coordinator::log_stalls(LogPosition durable_position, TimePoint now) {
  const Duration threshold = config_.timing.standby_timeout / 2;
  const auto get_milliseconds = [&](TimePoint time) {
    return (now - time) / std::chrono::milliseconds{1};
  };
  if (const TimePoint previous = std::exchange(update_time_, now); previous < now - threshold) {
    spdlog::warn("group {}: this process did not run for {} ms", config_.name,
                 get_milliseconds(previous));
    commit_time_ = now;
  }
  const LogPosition position = member_.get_commit_positions().get_committed(durable_position);
  std::vector<std::string> blockers;
  if (std::exchange(committed_position_, position) == position && member_.may_serve()) {
    blockers = member_.list_commit_blockers(now);
  }
  if (!blockers.empty()) {
    if (commit_blockers_.empty() && now - commit_time_ > threshold)
      commit_blockers_ = std::move(blockers);
    return;
  }
  if (!commit_blockers_.empty()) {
    spdlog::warn("group {}: commits waited {} ms for member {}", config_.name,
                 get_milliseconds(commit_time_),
                 fmt::join(std::exchange(commit_blockers_, {}), ", "));
  }
  commit_time_ = now;
}

// Each request goes to every endpoint, and the first answer counts: a request often follows the
// loss of a machine that also ran etcd. A repeated compare-and-swap only reads the new value.
void Coordinator::run_etcd_requests(const std::stop_token& stop_token,
                                    const std::string& endpoint) {
  EtcdOptions options = config_.etcd;
  options.endpoints = {endpoint};
  GroupStateClient etcd(std::move(options), config_.get_state_key(),
                        config_.timing.standby_timeout);
  etcd.get_etcd().allow_slow_responses();
  std::shared_ptr<PendingRequest> pending;
  std::shared_ptr<PendingRead> pending_read;
  bool was_available = true;
  while (true) {
    std::unique_lock lock(mutex_);
    const auto has_new_read = [&] { return etcd_read_ && etcd_read_ != pending_read; };
    etcd_condition_.wait(lock, stop_token, [&] {
      return has_new_read() || (etcd_request_ && etcd_request_ != pending);
    });
    if (stop_token.stop_requested()) return;
    if (has_new_read()) {
      pending_read = etcd_read_;
      lock.unlock();
      execute_etcd_read(etcd.get_etcd(), *pending_read);
      continue;
    }
    pending = etcd_request_;
    lock.unlock();
    bool may_take_effect = false;
    const auto reply = execute_etcd_request(etcd, pending->request, may_take_effect);
    if (std::exchange(was_available, reply.has_value()) != reply.has_value()) {
      reply ? spdlog::info("etcd at {} is available", endpoint) : spdlog::warn("{}", reply.error());
    }
    update_member([&](GroupMember& member, TimePoint now) {
      etcd_errors_[endpoint] = reply ? "" : reply.error();
      if (!reply && !may_take_effect) ++pending->ineffective_count;
      const size_t endpoint_count = config_.etcd.endpoints.size();
      const bool may_still_succeed =
          !reply && ++pending->failure_count < endpoint_count && now < pending->deadline;
      if (etcd_request_ != pending || may_still_succeed) return;
      etcd_request_.reset();
      const bool is_without_effect =
          pending->request.desired && pending->ineffective_count == endpoint_count;
      member.receive_etcd_reply(reply.value_or(EtcdReply{.is_without_effect = is_without_effect}),
                                now);
    });
  }
}

tl::expected<EtcdReply, std::string> Coordinator::execute_etcd_request(GroupStateClient& etcd,
                                                                       const EtcdRequest& request,
                                                                       bool& may_take_effect) {
  // Before this process confirms the state, and before it changes it.
  if (!has_checked_counter_ || request.desired) {
    RANGEFS_RETURN_IF_ERROR(
        check_process_counter(etcd.get_etcd(), !process_counter_.is_registered()));
    has_checked_counter_ = true;
  }
  auto reply = etcd.execute_request(request);
  may_take_effect = true;
  static_cast<void>(check_etcd_clock(etcd.get_etcd()));
  if (reply || !request.desired || !EtcdClient::is_persistent_error(reply.error())) return reply;
  // etcd applies the write that exceeds its quota, although it reports an error.
  auto current = etcd.execute_request({});
  if (current && current->state != request.expected) return current;
  may_take_effect = !current;
  return reply;
}

void Coordinator::execute_etcd_read(EtcdClient& etcd, PendingRead& read) {
  std::vector<EtcdClient::Entry> entries;
  for (const std::string& key : read.keys) {
    auto entry = etcd.get_entry(key);
    if (!entry) return;
    entries.push_back(std::move(*entry));
  }
  const std::lock_guard lock(mutex_);
  read.entries = std::move(entries);
  member_condition_.notify_all();
}

std::optional<std::vector<EtcdClient::Entry>> Coordinator::read_etcd_entries(
    std::vector<std::string> keys) {
  std::unique_lock lock(mutex_);
  const auto read = etcd_read_ = std::make_shared<PendingRead>(PendingRead{std::move(keys)});
  etcd_condition_.notify_all();
  member_condition_.wait_for(lock, config_.timing.standby_timeout,
                             [&] { return read->entries.has_value(); });
  etcd_read_.reset();
  return read->entries;
}

bool Coordinator::wait_until(const std::stop_token& stop_token, Duration timeout,
                             Predicate predicate) {
  std::unique_lock lock(mutex_);
  return member_condition_.wait_for(lock, stop_token, timeout, [&] { return predicate(member_); });
}

std::pair<Role, std::stop_source> Coordinator::get_role() {
  update_member([](GroupMember&, TimePoint) {});  // The caller may have changed the disk.
  const std::lock_guard lock(mutex_);
  if (role_source_.stop_requested()) role_source_ = {};
  return {role_, role_source_};
}

void Coordinator::set_primary_store(Epoch epoch, LogStore* store) {
  const std::lock_guard lock(mutex_);
  lease_deadline_ = TimePoint::min();
  primary_epoch_ = epoch;
  primary_store_ = store;
  published_position_ = published_remote_position_ = 0;
  publish_commit();
}

void Coordinator::record_service_start(Epoch epoch) {
  update_member([&](GroupMember&, TimePoint) { service_epoch_ = epoch; });
}

void Coordinator::announce_handover(HandoverRecord record) {
  const std::lock_guard lock(mutex_);
  own_handover_ = std::move(record);
  own_handover_expiry_ = PauseAwareClock::now() + 3 * config_.timing.get_stall_timeout();
}

std::vector<int64_t> Coordinator::get_predecessor_rule_times() {
  const std::lock_guard lock(mutex_);
  if (received_handover_.epoch + 1 != primary_epoch_) return {};
  return received_handover_.rule_times_us;
}

void Coordinator::report_catch_up(const std::string& member, const SnapshotProgress* progress) {
  const std::lock_guard lock(mutex_);
  std::string& text = catch_up_[member];
  if (progress == nullptr) return text.clear();
  text = fmt::format("snapshot: {} of {} files, {} MiB", progress->copied_file_count,
                     progress->total_file_count, progress->byte_count >> 20);
  if (const TimePoint now = BootClock::now(); now >= next_catch_up_log_time_) {
    next_catch_up_log_time_ = now + std::chrono::seconds{1};
    spdlog::info("member {} is catching up: {}", member, text);
  }
}

GroupStatus Coordinator::get_status() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = PauseAwareClock::now();
  const GroupState state = member_.get_state().value_or(GroupState{});
  const DiskState own_disk = disk_.get_state();
  GroupStatus status{
      .group = config_.name,
      .node = name_,
      .epoch = state.epoch,
      .primary = state.primary,
      .is_serving = may_reply(state.epoch),
      .is_etcd_available = member_.is_etcd_available() && member_.describe_etcd_fault().empty(),
      .etcd_error = describe_etcd_errors(),
      .etcd_fault = member_.describe_etcd_fault(),
      .unavailability_reason = describe_unavailability(now),
      .commits_on_majority = state.commits_on_majority};
  const std::map<std::string, Duration> lags = member_.list_lags(now);
  const std::vector<std::string> slow_names = member_.list_slow_standbys(now);
  for (const std::string& name : member_.get_members()) {
    const Heartbeat* peer = member_.find_reachable_peer(name, now);
    const DiskState* disk = name == name_ ? &own_disk : peer ? &peer->disk : nullptr;
    const bool is_voter =
        std::any_of(state.in_sync.begin(), state.in_sync.end(), [&](const Replica& replica) {
          return replica.name == name && (disk == nullptr || (disk->disk_id == replica.disk_id &&
                                                              disk->store_id == state.store_id));
        });
    std::optional<Duration> lag;
    if (const auto entry = lags.find(name); entry != lags.end()) lag = entry->second;
    // Such a voter does not count in an election without the primary.
    const bool is_unverified =
        name == name_ ? !member_.is_disk_verified() : peer != nullptr && !peer->is_disk_verified;
    const bool is_following = is_voter && !is_unverified && (lag || !state.commits_on_majority);
    const bool is_in_sync = is_following && (!state.commits_on_majority || lag <= kMaxInSyncLag);
    status.members.push_back({name, disk != nullptr, is_in_sync,
                              disk != nullptr ? disk->tail : LogTail{}, catch_up_[name],
                              disk != nullptr && disk->is_out_of_space,
                              name == name_ ? kProtocolVersion
                              : peer        ? peer->protocol_version
                                            : 0,
                              disk != nullptr && std::ranges::count(slow_names, name) > 0,
                              unsupported_members_.contains(name), is_voter, is_following, lag});
  }
  return status;
}

}  // namespace rangefs
