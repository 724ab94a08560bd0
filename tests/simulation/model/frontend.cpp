#include "simulation/model/frontend.h"

#include <algorithm>
#include <set>

#include "simulation/model/messages.h"

namespace rangefs::simulation {

namespace {

constexpr size_t kMaxBoundsExtentCount = 16;

/// Covers a fast server clock, and the ticks for which the server may count time too coarsely.
Duration get_full_silence(const Parameters& parameters) {
  return Duration{parameters.lease} * 99 / 100 - 2 * NfsServer::kMaxTickGap;
}

}  // namespace

class Frontend::SimulatedConnection final
    : public Connection,
      public std::enable_shared_from_this<SimulatedConnection> {
 public:
  SimulatedConnection(Frontend& frontend, std::shared_ptr<Link> link, const Host& client_host,
                      size_t client_index, RecordHandler deliver_to_client)
      : frontend_(frontend),
        link_(std::move(link)),
        client_host_(client_host),
        client_index_(client_index),
        deliver_to_client_(std::move(deliver_to_client)) {
    peer_address = std::to_string(client_index);
    if (frontend.world_.parameters.is_on_server_host(client_index)) peer_process_id = client_index;
    access.subtrees[""] = get_access_level();
  }

  /// As in the real transport, a change of the client's rule ends its connection.
  void check_access_level() {
    if (access.subtrees[""] != get_access_level()) close_connection();
  }

  void hold_record(std::string_view record) override {
    if (!hold_start_time_) hold_start_time_ = frontend_.world_.scheduler.get_time();
    send_record(record);
  }

  /// As the real transport does at its ticks.
  void release_output() {
    constexpr Duration kHeldOutputTimeout = 400ms;
    if (!hold_start_time_) return;
    if (frontend_.may_reply_()) {
      hold_start_time_.reset();
      frontend_.world_.scheduler.count_event("held_replies", held_records_.size());
      for (const std::string& record : std::exchange(held_records_, {})) send_record(record);
    } else if (frontend_.world_.scheduler.get_time() > *hold_start_time_ + kHeldOutputTimeout) {
      close_connection();
    }
  }

  void send_record(std::string_view record) override {
    if (hold_start_time_) return held_records_.push_back(std::string{record});
    record.remove_prefix(kRecordMarkerSize);
    const MessageSummary message = summarize_message(record, true);
    if (!message.is_call) record_reply(message);
    if (message.has_witnessed_entry) {
      frontend_.world_.on_witnessed_entry(client_index_, frontend_.address_.volume_index);
    }
    trace_record(record, true);
    link_->send(frontend_.host_,
                [deliver = deliver_to_client_, bytes = std::string{record}] { deliver(bytes); });
  }

  void close_connection() override {
    link_->close(frontend_.host_);
    frontend_.host_.schedule({}, make_disconnect_handler());
  }

  void receive_record(std::string_view record) {
    trace_record(record, false);
    ClientActivity& activity = frontend_.activities_[client_index_];
    activity.arrival_time = frontend_.get_serving_time();
    frontend_.grace_checker_->record_activity(client_index_, activity.arrival_time);
    bool has_open = false;
    bool asks_for_new_lock = false;
    bool is_partial_reclaim = false;
    if (const MessageSummary message = summarize_message(record, false); message.is_call) {
      ++activity.unanswered_call_count;
      const CompoundSummary compound = summarize_compound(record);
      has_open = compound.count_operations(nfs::Op::kOpen) > 0;
      if (compound.count_operations(nfs::Op::kReclaimComplete) > 0) {
        activity.is_reclaim_complete |= !has_open;
        completion_xid_ = message.xid;
        // Several owners' locks follow their open.
        frontend_.world_.scheduler.count_event(
            "reclaims_in_one_compound", compound.count_operations(nfs::Op::kRestoreFh) > 0 ? 1 : 0);
      }
      if (compound.count_operations(nfs::Op::kPutFh) > 1) record_combined_requests(compound);
      asks_for_new_lock = compound.asks_for_new_lock;
      is_partial_reclaim = !activity.is_reclaim_complete && completion_xid_ != message.xid &&
                           compound.count_operations(nfs::Op::kLock) > kMaxBoundsExtentCount;
      if (asks_for_new_lock) lock_xids_.insert(message.xid);
      if (access.subtrees[""] == AccessLevel::kRead) {
        activity.read_only_call_times[message.xid] = frontend_.world_.scheduler.get_time();
      }
    }
    const TimePoint now = frontend_.host_.read_clock();
    frontend_.server_->handle_record(shared_from_this(), record, now);
    if (asks_for_new_lock) frontend_.grace_checker_->check_lock_request(client_index_, now);
    if (is_partial_reclaim) {
      frontend_.world_.scheduler.count_event("partial_reclaims");
      frontend_.world_.on_partial_reclaim(frontend_.address_.volume_index);
    }
    if (has_open) frontend_.report_open_beside_delegation();
    frontend_.on_activity_();
    frontend_.world_.invite_fault(frontend_.world_.parameters.request_fault_permille);
  }

  Action make_disconnect_handler() {
    return [weak_self = weak_from_this()] {
      const auto self = weak_self.lock();
      if (!self || std::exchange(self->is_disconnected_, true)) return;
      Frontend& frontend = self->frontend_;
      frontend.server_->handle_disconnect(self);
      std::erase(frontend.connections_, self);
      frontend.on_activity_();
    };
  }

  /// A pending store callback can keep the connection alive after the end of its frontend.
  void detach_frontend() {
    link_->close(frontend_.host_);
    is_disconnected_ = true;
  }

 private:
  [[nodiscard]] AccessLevel get_access_level() const {
    const World& world = frontend_.world_;
    return world.scheduler.get_time() < world.clients[client_index_].read_only_end
               ? AccessLevel::kRead
               : AccessLevel::kWrite;
  }

  /// A lock call that has failed must keep nobody waiting, unless a fault prevents its undoing.
  void check_grant() const {
    const World& world = frontend_.world_;
    // The calls of a killed process never returned.
    if (client_host_.get_process_number() != client_process_number_) return;
    if (client_index_ < world.parameters.library_client_count &&
        world.clients[client_index_].lock_call_count == 0 &&
        world.get_fault_end(client_index_) < world.scheduler.get_time()) {
      world.scheduler.report_violation(
          "cancellation: c{} is granted a lock after its call has returned", client_index_);
    }
  }

  void record_combined_requests(const CompoundSummary& compound) const {
    World& world = frontend_.world_;
    const size_t grant_count = compound.count_operations(nfs::Op::kRangeGet);
    const size_t upgrade_count = compound.count_operations(nfs::Op::kFileGet);
    world.scheduler.count_event("piggybacked_grants", grant_count);
    world.scheduler.count_event("batched_upgrades", upgrade_count);
    world.scheduler.count_event("batched_closes", compound.count_operations(nfs::Op::kClose));
    if (grant_count + upgrade_count > 0) {
      world.on_combined_grant(client_index_, frontend_.address_.volume_index);
    }
  }

  /// A cached refusal can be replayed on a connection that has write access again.
  void record_read_only_refusal(uint32_t xid) {
    World& world = frontend_.world_;
    Time& refusal_time = world.clients[client_index_].read_only_refusal_time;
    const auto& call_times = frontend_.activities_[client_index_].read_only_call_times;
    if (access.subtrees[""] == AccessLevel::kRead) {
      refusal_time = world.scheduler.get_time();
    } else if (const auto call = call_times.find(xid); call != call_times.end()) {
      refusal_time = std::max(refusal_time, call->second);
    }
  }

  void record_reply(const MessageSummary& reply) {
    if (lock_xids_.erase(reply.xid) > 0 && reply.status == nfs::Status::kOk) check_grant();
    if (reply.status == nfs::Status::kRoFs) record_read_only_refusal(reply.xid);
    ClientActivity& activity = frontend_.activities_[client_index_];
    --activity.unanswered_call_count;
    activity.is_reclaim_complete |=
        reply.xid == completion_xid_ && reply.status == nfs::Status::kOk;
    frontend_.grace_checker_->record_activity(client_index_, frontend_.get_serving_time());
    if (!reply.renews_lease) return;
    World& world = frontend_.world_;
    const bool has_exited = client_host_.get_process_number() != client_process_number_;
    if (frontend_.get_serving_time() > activity.arrival_time &&
        (has_exited || world.scheduler.get_time() < world.clients[client_index_].fault_end)) {
      world.late_renewal_times.push_back(world.scheduler.get_time());
    }
    // A late request of an earlier process renews nothing for its successor.
    if (!has_exited) activity.renewal_time = frontend_.get_serving_time();
  }

  void trace_record(std::string_view record, bool is_from_server) const {
    const Scheduler& scheduler = frontend_.world_.scheduler;
    if (!scheduler.is_tracing()) return;
    scheduler.trace("  {} {} c{}: {}", frontend_.host_.get_name(), is_from_server ? "->" : "<-",
                    client_index_, describe_message(record, is_from_server));
  }

  Frontend& frontend_;
  std::shared_ptr<Link> link_;
  const Host& client_host_;
  uint64_t client_process_number_ = client_host_.get_process_number();
  size_t client_index_;
  RecordHandler deliver_to_client_;
  bool is_disconnected_ = false;
  std::optional<Time> hold_start_time_;
  std::vector<std::string> held_records_;
  std::optional<uint32_t> completion_xid_;  // Of the latest call with a RECLAIM_COMPLETE.
  std::set<uint32_t> lock_xids_;            // Of the unanswered calls that ask for a new lock.
};

Frontend::Frontend(World& world, ServerAddress& address, Store& store,
                   std::function<bool()> may_reply, Action on_activity)
    : world_(world),
      address_(address),
      host_(*address.host),
      may_reply_(std::move(may_reply)),
      on_activity_(std::move(on_activity)),
      activities_(world.parameters.get_client_count(), {get_running_time(), get_running_time()}) {
  const Parameters& parameters = world.parameters;
  NfsServerOptions options{.lease = parameters.lease,
                           .squash_root = false,
                           .delegates_to_all_clients = true,
                           .min_delegation_holdoff = parameters.max_delegation_holdoff / 3,
                           .max_delegation_holdoff = parameters.max_delegation_holdoff,
                           .may_reply = may_reply_,
                           .observer = this};
  options.grant_range_delegations = parameters.has_range_delegations;
  options.has_server_wide_grace = parameters.has_server_wide_grace;
  // The simulated clients open files far less often than those of a close.
  options.visitor_record_lifetime = 10 * parameters.max_delegation_holdoff;
  if (parameters.has_host_clients) {
    if (!address.host_witness) {
      address.host_memory = std::make_unique<HostWitness::Memory>();
      address.host_witness = std::make_unique<HostWitness>(*address.host_memory, true);
    } else if (world.scheduler.draw_percent(20)) {
      *address.host_memory = {.is_incomplete = true};
    }
    options.host_witness = address.host_witness.get();
  }

  options.read_clock = [&host = host_] { return host.read_clock(); };
  options.fill_random = [&scheduler = world.scheduler](std::span<uint8_t> bytes) {
    for (uint8_t& byte : bytes) byte = scheduler.draw_bits();
  };
  world.scheduler.trace("{} starts serving", host_.get_name());
  world.scheduler.count_event("server_starts");
  world.oracle.record_server_start(address.volume_index);
  server_ = std::make_shared<NfsServer>(store, std::move(options), host_.read_clock());
  grace_checker_ = std::make_unique<GraceChecker>(world, address.volume_index, *server_, store);
  bounds_checker_ = std::make_unique<BoundsChecker>(world.scheduler, *server_, store);
  address_.frontend = this;
  run_tick();
}

Frontend::~Frontend() {
  address_.frontend = nullptr;
  const ServerStatistics statistics = server_->get_statistics();
#define RANGEFS_COUNT_EVENT(name, description) world_.scheduler.count_event(#name, statistics.name);
  RANGEFS_SERVER_COUNTERS(RANGEFS_COUNT_EVENT)
#undef RANGEFS_COUNT_EVENT
  for (const auto& connection : connections_) connection->detach_frontend();
  server_.reset();
}

RecordHandler Frontend::accept_connection(const std::shared_ptr<Link>& link, Host& client_host,
                                          size_t client_index, RecordHandler deliver_to_client) {
  const auto connection = connections_.emplace_back(std::make_shared<SimulatedConnection>(
      *this, link, client_host, client_index, std::move(deliver_to_client)));
  link->set_close_handler(host_, connection->make_disconnect_handler());
  return
      [link, &client_host, weak_connection = std::weak_ptr{connection}](std::string_view record) {
        link->send(client_host, [weak_connection, bytes = std::string{record}] {
          if (const auto receiver = weak_connection.lock()) receiver->receive_record(bytes);
        });
      };
}

Time Frontend::get_running_time() const {
  return world_.scheduler.get_time() - host_.get_paused_duration();
}

void Frontend::report_open_beside_delegation() {
  if (server_->get_statistics().delegations == 0) return;
  world_.scheduler.count_event("opens_beside_delegations");
  world_.on_open_beside_delegation(address_.volume_index);
}

void Frontend::record_revocation(const Revocation& revocation) {
  world_.scheduler.trace("{} revokes {}", host_.get_name(), revocation.client.owner);
  world_.invite_fault(300);
}

// Waiters fail from here on, which is wrong if the holder could have answered, or has sent nothing
// since the recall began.
void Frontend::record_overdue_recall(const DelegationReport& delegation) {
  if (delegation.client.address.empty()) return;
  const size_t client_index = std::stoul(delegation.client.address);
  const ClientActivity& activity = activities_[client_index];
  const Duration recall_age = delegation.recall_age.value_or(Duration{});
  if (client_index < world_.parameters.library_client_count &&
      world_.get_fault_end(client_index) < world_.scheduler.get_time() - recall_age) {
    world_.scheduler.report_violation("wait: a recall of age {} is overdue, but c{} had no fault",
                                      recall_age, client_index);
  }
  // A call that waits for a stalled disk keeps its client from expiring.
  if (activity.unanswered_call_count > 0) return;
  const Duration silence = get_serving_time() - activity.arrival_time;
  if (silence > recall_age * 101 / 100 + 2 * NfsServer::kMaxTickGap) {
    world_.scheduler.report_violation(
        "wait: a recall of age {} is overdue, but c{} is silent for {}", recall_age, client_index,
        silence);
  }
}

// Others cannot wait for ever for a client that does not finish reclaiming.
bool Frontend::check_reclaim_progress(size_t client_index) const {
  if (activities_[client_index].is_reclaim_complete) return false;
  const Duration undisturbed_time =
      world_.scheduler.get_time() - std::max({true_start_time_, world_.server_outage_end,
                                              world_.clients[client_index].fault_end});
  if (client_index < world_.parameters.library_client_count &&
      undisturbed_time > world_.parameters.lease) {
    world_.scheduler.report_violation(
        "liveness: c{} has not ended its reclaim after {} without a fault", client_index,
        undisturbed_time);
  }
  return get_serving_time() - start_time_ >= 2 * get_full_silence(world_.parameters);
}

void Frontend::run_tick() {
  for (const auto& connection : connections_) connection->release_output();
  Scheduler& scheduler = world_.scheduler;
  const Duration tick_gap = get_running_time() - tick_time_;
  tick_time_ += tick_gap;
  if (may_reply_ && !may_reply_()) refusal_duration_ += tick_gap;
  for (size_t index = 0; index < activities_.size(); ++index) {
    const Duration silence = get_serving_time() - activities_[index].renewal_time;
    if (check_reclaim_progress(index) || silence >= get_full_silence(world_.parameters)) {
      world_.oracle.permit_revocation(index, address_.volume_index,
                                      scheduler.get_time() + NfsServer::kMaxTickGap);
    }
  }
  for (const auto& connection : connections_) connection->check_access_level();
  server_->advance_time(host_.read_clock());
  grace_checker_->advance_time(get_serving_time());
  bounds_checker_->check_unreclaimed_bounds();
  on_activity_();
  host_.schedule(scheduler.draw_duration(NfsServer::kTickInterval, NfsServer::kMaxTickGap * 9 / 10),
                 [this, weak_server = std::weak_ptr{server_}] {
                   if (!weak_server.expired()) run_tick();
                 });
}

void Frontend::revoke_client(std::optional<size_t> client_index) {
  std::vector<ClientReport> clients = server_->list_clients();
  std::erase_if(clients, [&](const ClientReport& client) {
    return client_index && client.name.address != std::to_string(*client_index);
  });
  if (clients.empty()) return;
  std::sort(clients.begin(), clients.end(), [](const auto& first, const auto& second) {
    return first.name.client_id < second.name.client_id;
  });
  const ClientName& name = clients[world_.scheduler.draw_index(clients.size())].name;
  if (name.address.empty() || !server_->revoke_client(name.client_id)) return;
  world_.scheduler.trace("an administrator revokes c{}", name.address);
  Time& fault_end = world_.clients[std::stoul(name.address)].fault_end;
  fault_end = std::max(fault_end, world_.scheduler.get_time() + world_.parameters.lease);
  world_.oracle.permit_revocation(std::stoul(name.address), address_.volume_index,
                                  world_.scheduler.get_time() + world_.parameters.lease);
  on_activity_();
}

void Frontend::recall_random_file() {
  const FileId file_id =
      kRootFileId + 1 + world_.scheduler.draw_index(world_.parameters.files.size());
  server_->recall_file(file_id, 100ms, host_.read_clock());
  prepare_stop();
}

void Frontend::prepare_stop() {
  server_->trim_reclaim_bounds();
  bounds_checker_->check_unreclaimed_bounds();
  bounds_checker_->check_granted_locks();
  on_activity_();
}

}  // namespace rangefs::simulation
