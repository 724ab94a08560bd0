#include "replication/simulated_group.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/transport/messages.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 12ms;

uint64_t get_position(const std::vector<uint64_t>& log, size_t count) {
  return count == 0 ? 0 : log[count - 1];
}

/// Equal entries at one index imply equal prefixes.
bool has_prefix(const std::vector<uint64_t>& log, size_t count, uint64_t position) {
  return count <= log.size() && get_position(log, count) == position;
}

}  // namespace

SimulatedGroup::SimulatedGroup(uint64_t seed, size_t node_count, bool commits_on_all)
    : nodes(node_count), commits_on_all_(commits_on_all), random_(seed) {
  for (size_t index = 0; index < node_count; ++index) {
    nodes[index].name = std::string(1, static_cast<char>('a' + index));
    nodes[index].disk = make_empty_disk();
    nodes[index].clock_rate = 0.96 + static_cast<double>(draw_below(81)) / 1000;
  }
  for (Node& node : nodes) {
    start_node(node);
    schedule_event(draw_delay(), [this, &node] { tick_node(node); });
  }
}

SimulatedGroup::Disk SimulatedGroup::make_empty_disk() {
  return {.disk_id = random_(), .store_id = std::to_string(random_())};
}

void SimulatedGroup::set_standalone_data(Node& node) {
  acknowledged_log_ = node.disk.log = {(uint64_t{1} << kEpochShift) + 1};
  node.disk.durable_count = 1;
  node.disk.is_standalone = true;
}

void SimulatedGroup::start_node(Node& node) {
  if (node.member) return;
  node.process_id = random_() | 1;
  GroupMemberOptions options{
      .name = node.name,
      .process_id = node.process_id,
      .protocol_version = node.protocol_version,
      .commits_on_all = node.commits_on_all.value_or(commits_on_all_),
      .previous_lease = node.previous_lease,
      .previous_progress = node.disk.log.empty() ? GroupProgress{} : node.disk.progress};
  for (const Node& other : nodes) {
    if (!node.unconfigured_members.contains(other.name)) options.members.push_back(other.name);
  }
  options.timing.lease =
      node.lease.value_or(GroupTiming::get_default_lease(options.commits_on_all));
  node.member = std::make_unique<GroupMember>(options, get_local_time(node));
}

void SimulatedGroup::crash_node(Node& node) {
  Disk& disk = node.disk;
  disk.durable_count += draw_below(disk.log.size() - disk.durable_count + 1);
  disk.log.resize(disk.durable_count);
  node.member.reset();
  node.process_id = node.promoted_epoch = 0;
  node.is_promoted = node.is_paused = false;
}

void SimulatedGroup::step_down(Node& node, const std::string& successor) {
  if (const auto selected = node.member->find_successor(successor, get_local_time(node))) {
    claims_before_handover ? node.member->claim_for_successor(*selected)
                           : node.member->step_down(*selected, get_local_time(node));
    advance_node(node);
  }
}

TimePoint SimulatedGroup::get_local_time(const Node& node) const {
  return TimePoint{node.name[0] * 1h +
                   std::chrono::duration_cast<Duration>(now_ * node.clock_rate) +
                   node.clock_offset};
}

Duration SimulatedGroup::draw_delay() {
  return draw_below(100) < disorder_percent ? draw_below(3000) * 1ms : draw_below(2000) * 1us;
}

void SimulatedGroup::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

void SimulatedGroup::deliver_when_running(Node& node, uint64_t process_id,
                                          const std::function<void()>& deliver) {
  if (!node.member || node.process_id != process_id) return;
  if (node.is_paused) {
    return schedule_event(draw_below(redelivery_milliseconds) * 1ms,
                          [=, this, &node] { deliver_when_running(node, process_id, deliver); });
  }
  deliver();
  advance_node(node);
}

void SimulatedGroup::send_message(const std::string& sender, Node& recipient,
                                  const std::function<void()>& deliver) {
  if (cut_links.contains({sender, recipient.name}) || draw_below(100) < disorder_percent) return;
  for (int copy_count = draw_below(100) < disorder_percent ? 2 : 1; copy_count > 0; --copy_count) {
    schedule_event(get_node(sender).send_delay + draw_delay(), [=, this, &recipient] {
      deliver_when_running(recipient, recipient.process_id, deliver);
    });
  }
}

void SimulatedGroup::sync_log(Node& node) {
  Disk& disk = node.disk;
  const size_t count = disk.log.size();
  if (node.sync_duration == Duration{}) {
    disk.durable_count = count;
  } else if (now_ >= node.sync_end_time) {
    node.sync_end_time = now_ + node.sync_duration;
    schedule_event(node.sync_duration, [&disk, count, position = get_position(disk.log, count)] {
      if (has_prefix(disk.log, count, position)) {
        disk.durable_count = std::max(disk.durable_count, count);
      }
    });
  }
}

void SimulatedGroup::tick_node(Node& node) {
  schedule_event(kTickInterval, [this, &node] { tick_node(node); });
  if (!node.member || node.is_paused) return;
  std::vector<uint64_t>& log = node.disk.log;
  if (!node.is_disk_stalled && draw_below(4) != 0) sync_log(node);
  node.member->get_process_load().add_interval(
      kTickInterval, std::chrono::duration_cast<Duration>(kTickInterval * node.used_core_count),
      std::chrono::duration_cast<Duration>(kTickInterval * node.stall_fraction));
  node.small_reply_byte_count += small_reply_bytes_per_tick;
  node.segment_counts.sent += 100;
  node.segment_counts.retransmitted += node.reported_loss_percent;
  for (const Node& peer : nodes) {
    node.member->get_packet_loss(peer.name).add_counts(node.segment_counts, kTickInterval);
  }
  const std::string claimed_successor = node.member->get_claimed_successor();
  if (!claimed_successor.empty() && draw_below(4) == 0) {
    node.member->step_down(claimed_successor, get_local_time(node));
  }
  const bool is_log_stopped =
      !claimed_successor.empty() ||
      (stops_log_before_handover && !node.member->get_planned_successor().empty());
  // Only a service logs entries that an earlier version cannot read. Version 1 needs no service.
  if (node.promoted_epoch != 0 && !is_log_stopped &&
      (node.protocol_version == 1 || node.member->may_serve())) {
    for (int count = 0; count < entries_per_tick; ++count) {
      log.push_back(log.back() + 1);
      node.sent_byte_count += entry_size;
      entry_versions_[log.back()] = node.protocol_version;
      write_times_[log.back()] = now_;
    }
  }
  advance_node(node);
  if (const Role role = node.member->get_role();
      role.kind == Role::Kind::kStandby && !node.is_promoted) {
    pull_log(node, role);
  }
}

void SimulatedGroup::advance_node(Node& node) {
  Disk& disk = node.disk;
  const uint64_t position = get_position(disk.log, disk.log.size());
  const GroupEffects effects =
      node.member->run_timers({.is_ready = true,
                               .is_standalone = disk.is_standalone,
                               .store_id = disk.store_id,
                               .disk_id = disk.disk_id,
                               .tail = {get_epoch(position), position},
                               .durable_position = get_position(disk.log, disk.durable_count),
                               .is_promoted = node.is_promoted,
                               .is_out_of_space = node.is_out_of_space,
                               .sent_byte_count = node.sent_byte_count,
                               .small_reply_byte_count = node.small_reply_byte_count},
                              get_local_time(node));
  disk.progress = node.member->get_progress();
  const Role role = node.member->get_role();
  if (role.kind != Role::Kind::kPrimary) {
    node.promoted_epoch = 0;
    if (disk.durable_count == disk.log.size()) node.is_promoted = false;
  } else if (node.promoted_epoch != role.epoch) {
    const uint64_t epoch_start = (role.epoch << kEpochShift) + 1;
    if (epoch_start <= position || !write_times_.emplace(epoch_start, now_).second) {
      report_violation(fmt::format("{} reuses epoch {}", node.name, role.epoch));
    }
    node.promoted_epoch = role.epoch;
    node.is_promoted = true;
    disk.is_standalone = false;
    disk.log.push_back(epoch_start);
    node.member->set_epoch_start(role.epoch, epoch_start);
  }
  for (const Heartbeat& heartbeat : effects.heartbeats) {
    Node& recipient = get_node(heartbeat.recipient);
    send_message(node.name, recipient, [this, &recipient, heartbeat] {
      recipient.member->receive_heartbeat(heartbeat, get_local_time(recipient));
    });
  }
  if (effects.etcd_request) send_etcd_request(node, *effects.etcd_request);
}

void SimulatedGroup::send_etcd_request(Node& node, const EtcdRequest& request) {
  const auto is_answered = std::make_shared<bool>(false);
  const auto answer = [=, this, &node, process_id = node.process_id](const EtcdReply& reply) {
    if (std::exchange(*is_answered, true)) return;
    deliver_when_running(node, process_id, [=, this, &node] {
      node.member->receive_etcd_reply(reply, get_local_time(node));
    });
  };
  const bool is_lost = cut_links.contains({node.name, "etcd"});
  const EtcdReply failure{.is_without_effect =
                              is_lost && request.desired && reports_unsent_requests};
  schedule_event(GroupTiming{}.standby_timeout, [=] { answer(failure); });
  if (is_lost) return;
  // A request can take effect after its timeout, and after its process has ended.
  schedule_event(etcd_request_delay + draw_delay() + draw_delay(), [=, this, &node] {
    if (request.desired && request.expected == etcd_state) {
      epoch_count += !etcd_state || etcd_state->epoch != request.desired->epoch;
      etcd_state = request.desired;
    }
    if (cut_links.contains({"etcd", node.name})) return;
    schedule_event(draw_delay(), [=, state = etcd_state] { answer({true, state}); });
  });
}

// One round trip stands for an acknowledgement and the batches that follow it.
void SimulatedGroup::pull_log(Node& standby, const Role& role) {
  Node& primary = get_node(role.primary);
  const Replica replica{standby.name, standby.disk.disk_id};
  const size_t count = standby.disk.log.size();
  const uint64_t position = get_position(standby.disk.log, count);
  const uint64_t durable_position = get_position(standby.disk.log, standby.disk.durable_count);
  const auto is_unchanged = [=, &standby, process_id = standby.process_id] {
    return standby.process_id == process_id && standby.member->get_role() == role &&
           standby.disk.disk_id == replica.disk_id && standby.disk.log.size() == count;
  };
  const uint32_t protocol_version = standby.protocol_version;
  send_message(standby.name, primary, [=, this, &standby, &primary] {
    if (primary.promoted_epoch != role.epoch) return;
    if (!primary.member->may_stream_to(protocol_version)) {
      return primary.member->record_stream_failure(role.epoch, replica.name);
    }
    const std::vector<uint64_t>& log = primary.disk.log;
    if (count == 0 || !has_prefix(log, count, position)) {
      primary.member->record_stream_failure(role.epoch, replica.name);
      if (count != 0 && !primary.member->may_overwrite(replica)) return;
      return send_message(primary.name, standby, [=, this, &standby, source = primary.disk] {
        if (!is_unchanged()) return;
        check_entry_versions(standby, source.log);
        install_snapshot(standby, source);
      });
    }
    primary.member->record_acknowledgement(role.epoch, replica, durable_position,
                                           get_local_time(primary));
    if (nodes_with_lost_batches.contains(primary.name)) return;
    const std::vector<uint64_t> entries(log.begin() + count, log.end());
    send_message(primary.name, standby, [=, this, &standby] {
      if (!is_unchanged()) return;
      check_entry_versions(standby, entries);
      standby.disk.log.insert(standby.disk.log.end(), entries.begin(), entries.end());
    });
  });
}

void SimulatedGroup::check_entry_versions(const Node& standby,
                                          const std::vector<uint64_t>& entries) {
  for (const uint64_t entry : entries) {
    if (entry_versions_[entry] <= standby.protocol_version) continue;
    report_violation(fmt::format("{} gets an entry of a later version", standby.name));
  }
}

// Unless the standby keeps its copy, the first chunk destroys it, and the rest arrives only if the
// primary survives.
void SimulatedGroup::install_snapshot(Node& standby, const Disk& source) {
  if (standby.disk.log.empty()) {
    standby.disk = {random_(), source.store_id, source.log, source.log.size()};
  } else if (standby.member->must_keep_store(get_local_time(standby))) {
    standby.disk = {standby.disk.disk_id, source.store_id, source.log, source.log.size(),
                    standby.disk.is_old_image};
  } else {
    standby.disk = {.disk_id = random_()};
  }
}

SimulatedGroup::Node* SimulatedGroup::find_serving_node() {
  Node* serving_node = nullptr;
  for (Node& node : nodes) {
    // A paused node counts: it can resume at any moment and reply before running its timers.
    if (!node.member || get_local_time(node) >= node.member->get_lease_deadline()) continue;
    if (serving_node != nullptr) {
      report_violation(fmt::format("{} and {} both hold a lease", serving_node->name, node.name));
    }
    serving_node = &node;
  }
  return serving_node;
}

void SimulatedGroup::check_replies() {
  const Node* node = find_serving_node();
  if (node == nullptr) return;
  const std::vector<uint64_t>& log = node->disk.log;
  if (node->promoted_epoch < replying_epoch_) report_violation("an earlier epoch serves again");
  replying_epoch_ = node->promoted_epoch;
  if (!has_prefix(log, acknowledged_log_.size(),
                  get_position(acknowledged_log_, acknowledged_log_.size()))) {
    return report_violation(fmt::format("{} serves without an acknowledged entry", node->name));
  }
  const uint64_t committed_position = node->member->get_commit_positions().get_committed(
      get_position(log, node->disk.durable_count));
  for (size_t index = acknowledged_log_.size();
       index < log.size() && log[index] <= committed_position; ++index) {
    acknowledged_log_.push_back(log[index]);
    acknowledged_write_time_ = write_times_[log[index]];
  }
}

void SimulatedGroup::check_in_sync_set() {
  if (!etcd_state || is_etcd_restored) return;
  const size_t copy_count = std::ranges::count_if(etcd_state->in_sync, [&](const Replica& replica) {
    const Disk& disk = get_node(replica.name).disk;
    return disk.disk_id != replica.disk_id || disk.is_old_image || holds_acknowledged_entries(disk);
  });
  if (copy_count < etcd_state->get_quorum_size()) {
    report_violation(fmt::format("only {} voters have every acknowledged entry", copy_count));
  }
  if (!acknowledged_log_.empty() && etcd_state->version > 1 && etcd_state->in_sync.size() < 2 &&
      !etcd_state->is_single_copy) {
    report_violation("the in-sync set has one replica");
  }
}

bool SimulatedGroup::holds_acknowledged_entries(const Disk& disk) const {
  const size_t count = acknowledged_log_.size();
  return disk.durable_count >= count &&
         has_prefix(disk.log, count, get_position(acknowledged_log_, count));
}

bool SimulatedGroup::is_intact(const Node& node) const {
  return etcd_state && holds_acknowledged_entries(node.disk) &&
         std::count(etcd_state->in_sync.begin(), etcd_state->in_sync.end(),
                    Replica{node.name, node.disk.disk_id}) > 0;
}

bool SimulatedGroup::are_all_intact() const {
  return std::all_of(nodes.begin(), nodes.end(), [&](const Node& node) { return is_intact(node); });
}

std::string SimulatedGroup::describe_nodes() const {
  std::string text = etcd_state ? encode_group_state(*etcd_state) : "no state in etcd";
  for (const Node& node : nodes) {
    text += fmt::format(
        "\n{}: disk_id {}, position {:x}, old image {}, complete {}: {}", node.name,
        node.disk.disk_id, get_position(node.disk.log, node.disk.log.size()),
        node.disk.is_old_image, holds_acknowledged_entries(node.disk),
        node.member ? node.member->describe_unavailability(get_local_time(node)) : "down");
  }
  return text;
}

void SimulatedGroup::report_violation(const std::string& description) {
  if (violation.empty()) violation = fmt::format("at {} ms: {}", now_ / 1ms, description);
}

Duration SimulatedGroup::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration start_time = now_;
  while (!predicate()) {
    if (events_.begin()->first > start_time + timeout) return Duration::max();
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
    check_replies();
    check_in_sync_set();
  }
  return now_ - start_time;
}

void SimulatedGroup::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

Duration SimulatedGroup::measure_write_stall() {
  return run_until([this, start_time = now_] { return acknowledged_write_time_ > start_time; },
                   30s);
}

}  // namespace rangefs
