#include "replication/driver/replica_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/socket.h"
#include "replication/driver/log_receiver.h"

namespace rangefs {
namespace {

Endpoint select_listen_address(const GroupConfig& config, const MemberConfig& member) {
  if (member.has_listen_key) return member.listen_address;
  const auto own = resolve_endpoint(member.address);
  if (!own || !is_loopback_alias(member.address, *own)) return member.address;
  std::vector<SocketAddress> peers;
  for (const MemberConfig& other : config.members) {
    if (&other == &member) continue;
    if (const auto resolved = resolve_endpoint(other.address)) peers.push_back(resolved->front());
  }
  if (!peers.empty() && std::ranges::all_of(peers, is_local_address)) return member.address;
  const bool has_ipv6_peer = std::ranges::any_of(
      peers, [](const SocketAddress& peer) { return peer.storage.ss_family == AF_INET6; });
  return {has_ipv6_peer ? "::" : "0.0.0.0", member.address.port};
}

}  // namespace

tl::expected<std::unique_ptr<ReplicaNode>, std::string> ReplicaNode::start(
    ReplicaNodeOptions options, ReplicaNodeHooks hooks) {
  auto config = load_group_config(options.group_config_path);
  RANGEFS_RETURN_IF_ERROR(config);
  const MemberConfig* member = config->find_member(options.node_name);
  if (member == nullptr) {
    return tl::make_unexpected(fmt::format("{} has no [[member]] with name=\"{}\"",
                                           options.group_config_path.string(), options.node_name));
  }
  options.store_options.on_failure = [on_failure = hooks.on_failure](const IoError& error) {
    on_failure(error.message);
  };
  auto disk = ReplicaDisk::open(options.data_directory, config->name,
                                std::move(options.store_options), options.store_id_file);
  if (!disk) return tl::make_unexpected(disk.error().message);
  auto listener = listen_on(select_listen_address(*config, *member));
  if (!listener) return tl::make_unexpected("replication: " + listener.error().message);

  std::unique_ptr<ReplicaNode> node(new ReplicaNode);
  node->config_ = std::move(*config);
  node->name_ = std::move(options.node_name);
  node->hooks_ = std::move(hooks);
  node->listener_ = std::move(*listener);
  node->disk_ = std::move(*disk);
  node->config_path_ = absolute(options.group_config_path);
  const Duration previous_lease = node->disk_->get_previous_lease();
  const auto recorded = node->disk_->record_settings(
      node->config_path_, std::max(previous_lease, node->config_.timing.lease));
  if (!recorded) return tl::make_unexpected(recorded.error().message);
  auto exit_watch = ExitWatch::create(node->config_, node->name_);
  if (!exit_watch) return tl::make_unexpected(exit_watch.error().message);
  node->exit_watch_ = std::move(*exit_watch);
  node->coordinator_ = std::make_unique<Coordinator>(node->config_, node->name_, *node->disk_,
                                                     *node->exit_watch_, previous_lease);
  return node;
}

void ReplicaNode::run() {
  spdlog::info("starting as member {} of group {}, replicating on {}", name_, config_.name,
               format_endpoint(get_local_endpoint(listener_.get())));
  PeerNetwork::Handlers handlers;
  handlers.is_member = std::bind_front(&Coordinator::is_member, coordinator_.get());
  handlers.receive_heartbeat = std::bind_front(&Coordinator::receive_heartbeat, coordinator_.get());
  handlers.receive_exit_notice =
      std::bind_front(&Coordinator::receive_exit_notice, coordinator_.get());
  handlers.record_unsupported_member =
      std::bind_front(&Coordinator::record_unsupported_member, coordinator_.get());
  handlers.serve_standby = std::bind_front(&ReplicaNode::serve_standby, this);
  handlers.serve_repairs = [this](Channel& channel) {
    serve_repair_requests(channel, disk_->get_slot());
  };
  network_ =
      std::make_unique<PeerNetwork>(config_, name_, std::move(listener_), std::move(handlers));
  repair_client_ =
      std::make_unique<RepairClient>(config_, *network_, *coordinator_, disk_->get_slot());
  disk_->set_repair_source(std::bind_front(&RepairClient::fetch_repair_data, repair_client_.get()));
  coordinator_->start(*network_);
  role_thread_ = std::jthread([this](const std::stop_token& token) { run_roles(token); });
  record_thread_ = std::jthread(std::bind_front(&ReplicaNode::update_member_record, this));
}

// After a failure, the next process only waits longer than necessary, or knows less.
void ReplicaNode::update_member_record(const std::stop_token& stop_token) {
  bool has_previous_lease = true;
  GroupProgress recorded = disk_->get_recorded_progress();
  while (!stop_token.stop_requested()) {
    bool has_lease_ended = false;
    GroupProgress progress;
    const auto has_new_state = [&] {
      return progress.epoch != recorded.epoch || progress.version != recorded.version;
    };
    coordinator_->wait_until(stop_token, GroupTiming::kMaxLease, [&](const GroupMember& member) {
      has_lease_ended = has_previous_lease && !member.has_previous_lease();
      progress = member.get_progress();
      return has_lease_ended || has_new_state();
    });
    if (progress != recorded) static_cast<void>(disk_->record_progress(progress));
    recorded = progress;
    if (!has_lease_ended) continue;
    has_previous_lease = false;
    static_cast<void>(disk_->record_settings(config_path_, config_.timing.lease));
  }
}

void ReplicaNode::stop() {
  if (!network_) return;
  is_stopping_ = true;
  static_cast<void>(hand_over({}));  // Fails on a standby, or if nobody can take over.
  role_thread_ = {};
  record_thread_ = {};
  disk_->set_repair_source({});
  coordinator_->stop();
  network_.reset();
  network_stop_source_.request_stop();
}

IoResult<std::shared_ptr<StoreSlot::Reference>> ReplicaNode::acquire_current_store() {
  auto reference = disk_->get_slot().acquire_store();
  const GroupStatus status = get_status();
  const bool is_current =
      std::all_of(status.members.begin(), status.members.end(), [&](const MemberStatus& member) {
        return (member.name != name_ || member.is_voter) &&
               (member.name != status.primary || member.is_reachable);
      });
  // A primary without its lease may have been replaced.
  if (reference && is_current && (status.primary != name_ || status.is_serving)) {
    // The function owns the slot's reference.
    return std::make_shared<StoreSlot::Reference>(StoreSlot::Reference{
        reference->store, reference->stop_token, [this, reference](LogPosition position) {
          return wait_for_commit(position, reference->stop_token);
        }});
  }
  return make_io_error(IoErrorKind::kInvalid,
                       "member {} may lack recent changes: it is not in sync, or cannot reach the "
                       "rest of its group",
                       name_);
}

// The log loses no entry while its store is open, so a later commit position includes `position`.
IoResult<> ReplicaNode::wait_for_commit(LogPosition position, const std::stop_token& stop_token) {
  // Unstable writes can leave a long backlog, so only a wait without any commit times out.
  LogPosition committed_position = 0;
  const auto has_advanced = [&](const GroupMember& member) {
    const LogPosition previous_position =
        std::exchange(committed_position, member.get_progress().committed_position);
    return committed_position > previous_position || committed_position >= position;
  };
  const Duration timeout = 3 * config_.timing.get_stall_timeout();
  while (coordinator_->wait_until(stop_token, timeout, has_advanced) &&
         !stop_token.stop_requested()) {
    if (committed_position >= position) return {};
  }
  return make_io_error(IoErrorKind::kInvalid,
                       "member {} has changes that its group has not committed, and may undo",
                       name_);
}

bool ReplicaNode::is_group_serving() {
  return coordinator_->wait_until({}, {}, [](const GroupMember& member) {
    return member.is_primary_serving(PauseAwareClock::now());
  });
}

IoResult<> ReplicaNode::wait_for_acknowledged_entries() {
  const TimePoint start_time = PauseAwareClock::now();
  std::optional<LogPosition> position;
  if (coordinator_->wait_until(
          {}, 3 * config_.timing.get_stall_timeout(), [&](const GroupMember& member) {
            if (!position)
              position = member.find_primary_position(start_time, PauseAwareClock::now());
            return (coordinator_->has_started_service(member) &&
                    PauseAwareClock::now() < member.get_lease_deadline()) ||
                   (position && disk_->get_state().durable_position >= *position);
          })) {
    return {};
  }
  return make_io_error(IoErrorKind::kInvalid,
                       "member {} may lack recent changes: it has not caught up with a primary",
                       name_);
}

void ReplicaNode::serve_standby(const std::shared_ptr<Channel>& channel, const Hello& hello) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<LogSender> sender = sender_;
  lock.unlock();
  if (sender) sender->serve_standby(channel, hello);
}

void ReplicaNode::run_roles(const std::stop_token& stop_token) try {
  const LogReceiver receiver{name_, config_.timing, *network_, *coordinator_, *disk_};
  while (!stop_token.stop_requested()) {
    std::pair<Role, std::stop_source> current = coordinator_->get_role();
    const std::stop_callback on_stop(stop_token, [&] { current.second.request_stop(); });
    const Role& role = current.first;
    const std::stop_token role_token = current.second.get_token();
    IoResult<> result;
    if (role.kind == Role::Kind::kPrimary) {
      result = run_primary(role.epoch, role_token);
      if (is_stopping_) return;
      if (result) result = disk_->reopen_store();
    } else if (role.kind == Role::Kind::kStandby) {
      result = receiver.follow_primary(role, role_token);
    } else if (coordinator_->wait_until(role_token, GroupTiming::kMaxLease,
                                        std::mem_fn(&GroupMember::is_process_rolled_back))) {
      return hooks_.on_failure(
          "another member or etcd has seen a later state of this process, as after the restoration "
          "of a "
          "virtual machine with its memory; start this member again");
    }
    if (!result) return hooks_.on_failure(result.error().message);
  }
} catch (const std::system_error& error) {
  // No role works without its threads or its store's. Another member takes over.
  hooks_.on_failure(fmt::format("cannot start a thread: {}", error.what()));
}

// GroupMember sees only the log. If the block pool stalls, writes wait before they reach that.
void ReplicaNode::watch_primary_store(LogStore& store, const std::stop_token& stop_token) {
  const Duration interval = config_.timing.get_stall_timeout();
  std::weak_ptr<void> probe;  // Owned by the callback that waits in the store.
  StoreStatistics previous = store.get_statistics();
  LogPosition previous_position = 0;  // Until it commits, the standbys may cause the wait.
  Duration stall_duration{};
  std::mutex mutex;
  std::unique_lock lock(mutex);
  const auto is_stopped = [&] { return stop_token.stop_requested(); };
  while (!std::condition_variable_any().wait_for(lock, stop_token, interval, is_stopped)) {
    const StoreStatistics current = store.get_statistics();
    const bool is_stalled = !probe.expired() && !current.is_out_of_space &&
                            current.checkpoint_count == previous.checkpoint_count &&
                            current.buffered_bytes >= previous.buffered_bytes &&
                            current.pool_used_bytes == previous.pool_used_bytes &&
                            store.get_durable_position() >= previous_position;
    const bool has_failed_repair = current.failed_repair_count > previous.failed_repair_count;
    previous = current;
    previous_position = store.get_last_position();
    stall_duration = is_stalled ? stall_duration + interval : Duration{};
    if (probe.expired()) {
      const auto next_probe = std::make_shared<bool>();
      probe = next_probe;
      store.call_when_writable([next_probe] {});
    }
    std::string_view store_fault;
    if (stall_duration >= config_.timing.disk_timeout) {
      store_fault = "the store accepts no writes";
    } else if (Duration{current.pending_read_nanoseconds} + interval >=
               config_.timing.disk_timeout) {
      store_fault = "a read of the disk has stalled";
    } else if (has_failed_repair) {
      store_fault = "the disk cannot read a block that another member has";
    }
    if (store_fault.empty() && hooks_.is_service_ready()) continue;
    coordinator_->update_member([&](GroupMember& member, TimePoint now) {
      const auto successor = member.find_successor({}, now);
      if (!successor || (store_fault.empty() && member.is_etcd_available())) return;
      spdlog::warn("{}; handing over to {}",
                   store_fault.empty() ? "the service cannot start without etcd" : store_fault,
                   *successor);
      member.step_down(*successor, now);
    });
  }
}

IoResult<> ReplicaNode::run_primary(Epoch epoch, const std::stop_token& stop_token) {
  LogStore& store = *disk_->get_store();
  const auto sender = std::make_shared<LogSender>(epoch, store, *coordinator_, config_.timing);
  bool is_only_copy = false;
  bool is_rebuilt = false;
  coordinator_->update_member([&](GroupMember& member, TimePoint) {
    is_only_copy = member.get_state()->in_sync.size() == 1;
    is_rebuilt = member.is_rebuilt_without_all_copies();
  });
  IoResult<> result = disk_->promote_store(epoch);
  bool is_serving = false;
  if (result) {
    // Before any standby can copy the store.
    if (is_only_copy) complete_membership_end(disk_->get_directory(), store);
    if (is_rebuilt) invalidate_client_records(store);
    coordinator_->set_primary_store(epoch, &store);
    coordinator_->update_member([&](GroupMember& member, TimePoint) {
      member.set_epoch_start(epoch, store.get_last_position());
    });
    std::unique_lock lock(mutex_);
    sender_ = sender;
    lock.unlock();
    while (!is_serving && !stop_token.stop_requested()) {
      is_serving = coordinator_->wait_until(stop_token, config_.timing.get_stall_timeout(),
                                            std::mem_fn(&GroupMember::may_serve));
    }
  }
  if (is_serving) {
    sender->close_older_streams();
    store.record_epoch_id();
    const auto started =
        hooks_.start_service(store, [this, epoch] { return coordinator_->may_reply(epoch); });
    is_serving = started.has_value();
    if (started) {
      coordinator_->record_service_start(epoch);
      spdlog::info("serving as the primary of epoch {}", epoch);
      watch_primary_store(store, stop_token);
    } else {
      result = make_io_error(IoErrorKind::kIo, "{}", started.error());
    }
  }

  // Replies end first. The NFS server is destroyed last, so that no successor waits for that.
  coordinator_->set_primary_store(0, nullptr);
  std::unique_lock lock(mutex_);
  std::string successor = std::exchange(successor_, {});
  lock.unlock();
  // `stop` waits for reads of the block pool, which may have stalled.
  coordinator_->update_member([&](GroupMember& member, TimePoint now) {
    if (auto claimed = member.get_claimed_successor(); !claimed.empty())
      successor = std::move(claimed);
    if (member.get_role().epoch == epoch) member.begin_handover(successor, now);
  });
  if (is_serving && !successor.empty()) {
    hooks_.finish_handover();
    coordinator_->announce_handover({epoch, hooks_.get_rule_times()});
  }
  store.stop();
  lock.lock();
  sender_.reset();
  lock.unlock();
  coordinator_->update_member([&](GroupMember& member, TimePoint) {
    if (successor.empty()) successor = member.get_planned_successor();
  });
  // With the longest log, the successor wins the election.
  if (!successor.empty())
    sender->wait_for_acknowledgement(successor, config_.timing.standby_timeout / 2);
  coordinator_->update_member([&](GroupMember& member, TimePoint now) {
    if (member.get_role().epoch == epoch) member.step_down(successor, now);
  });
  if (is_serving) hooks_.stop_service();
  sender->stop();
  spdlog::info("no longer the primary of epoch {}", epoch);
  return result;
}

tl::expected<std::string, std::string> ReplicaNode::switch_over(const std::string& successor) {
  RANGEFS_RETURN_IF_ERROR(hand_over(successor));
  std::string primary;
  const Duration timeout = config_.timing.disk_timeout + 3 * config_.timing.get_stall_timeout();
  const std::stop_token stop_token = network_stop_source_.get_token();
  if (!coordinator_->wait_until(stop_token, timeout, [&](const GroupMember& member) {
        primary = member.get_state()->primary;
        return member.is_primary_serving(PauseAwareClock::now());
      })) {
    if (stop_token.stop_requested()) {
      return tl::make_unexpected(
          fmt::format("{} has handed over to {}, and was stopped before it saw that member serve",
                      name_, primary));
    }
    return tl::make_unexpected(fmt::format("{} stepped down, but no member serves after {} ms",
                                           name_, timeout / std::chrono::milliseconds{1}));
  }
  if (!successor.empty() && primary != successor) {
    return tl::make_unexpected(
        fmt::format("{} serves instead of {}; a longer log or an earlier version takes precedence",
                    primary, successor));
  }
  return primary;
}

bool ReplicaNode::claim_for_successor(Epoch epoch, const std::string& successor, Duration timeout) {
  coordinator_->update_member([&](GroupMember& member, TimePoint) {
    if (member.get_role().epoch == epoch) member.claim_for_successor(successor);
  });
  const bool is_role_ending = coordinator_->wait_until({}, timeout, [&](const GroupMember& member) {
    const Role role = member.get_role();
    return role.kind != Role::Kind::kPrimary || role.epoch != epoch ||
           !member.get_claimed_successor().empty();
  });
  coordinator_->update_member(
      [](GroupMember& member, TimePoint) { member.claim_for_successor({}); });
  return is_role_ending;
}

tl::expected<void, std::string> ReplicaNode::hand_over(const std::string& successor) {
  std::pair<Role, std::stop_source> current = coordinator_->get_role();
  const Role& role = current.first;
  if (role.kind != Role::Kind::kPrimary) {
    return tl::make_unexpected(
        fmt::format("{} is not the primary{}", name_,
                    role.primary.empty() ? "" : "; run this on " + role.primary));
  }
  const Duration timeout = 3 * config_.timing.get_stall_timeout();
  // The successor's report on etcd is one poll old, and only the probe names a refusal of writes.
  // A process that stops loses nothing by trying.
  const TimePoint probe_deadline = BootClock::now() + timeout;
  while (!coordinator_->probe_etcd() && !is_stopping_) {
    if (BootClock::now() >= probe_deadline) {
      return tl::make_unexpected(
          fmt::format("{} cannot reach etcd, so no member may be able to take over", name_));
    }
    std::this_thread::sleep_for(config_.timing.get_heartbeat_interval());
  }
  hooks_.prepare_handover();
  tl::expected<std::string, std::string> selected;
  bool is_serving = false;
  coordinator_->update_member([&](GroupMember& member, TimePoint now) {
    selected = member.find_successor(successor, now);
    is_serving = member.may_serve();
  });
  RANGEFS_RETURN_IF_ERROR(selected);
  if (is_stopping_ || !is_serving) {
    const std::lock_guard lock(mutex_);
    successor_ = *selected;
  } else if (!claim_for_successor(role.epoch, *selected, timeout)) {
    return tl::make_unexpected(fmt::format(
        "etcd has not confirmed {} as the next primary, so {} keeps serving; it hands over if that "
        "request takes effect later",
        *selected, name_));
  }
  current.second.request_stop();
  if (!coordinator_->wait_until({}, timeout, [&](const GroupMember& member) {
        return member.get_state()->epoch > role.epoch;
      })) {
    return tl::make_unexpected(fmt::format("{} stepped down, but no member took over within {} ms",
                                           name_, timeout / std::chrono::milliseconds{1}));
  }
  return {};
}

}  // namespace rangefs
