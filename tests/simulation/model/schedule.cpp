#include "simulation/model/schedule.h"

#include <spdlog/spdlog.h>

#include "simulation/model/clients.h"
#include "simulation/model/service.h"

namespace rangefs::simulation {
namespace {

class Schedule {
 public:
  Schedule(Scheduler& scheduler, const Parameters& parameters)
      : scheduler_(scheduler),
        lease_(parameters.lease),
        world_{scheduler, parameters},
        mean_fault_gap_(lease_ / scheduler.draw_choice({1, 3, 10})),
        server_fault_percent_(scheduler.draw_choice({0, 15, 40, 80})) {
    world_.invite_fault = [this](size_t permille) {
      if (scheduler_.draw_index(1000) >= permille) return;
      scheduler_.schedule(scheduler_.draw_skewed_duration(4 * world_.parameters.max_latency),
                          [this] {
                            if (are_faults_enabled_) inject_fault();
                          });
    };
    world_.on_open_beside_delegation = [this](size_t volume_index) {
      if (are_faults_enabled_ &&
          scheduler_.draw_percent(world_.parameters.has_host_clients ? 10 : 1))
        lose_recovery_entry(volume_index);
    };
    world_.on_witnessed_entry = [this](size_t client_index, size_t volume_index) {
      if (!are_faults_enabled_ || !scheduler_.draw_percent(40)) return;
      scheduler_.schedule({}, [=, this] { lose_witnessed_entry(client_index, volume_index); });
    };
    world_.oracle.on_uncommitted_handoff = [this](size_t client_index, size_t volume_index) {
      if (scheduler_.draw_index(1000) >= 3 * world_.parameters.request_fault_permille) return;
      scheduler_.schedule({}, [=, this] { lose_unstable_writes(client_index, volume_index); });
    };
    world_.on_combined_grant = [this](size_t client_index, size_t volume_index) {
      scheduler_.schedule({}, [=, this] {
        if (are_faults_enabled_ && scheduler_.draw_percent(20))
          clients_[client_index]->reset_connection(volume_index);
      });
    };
    world_.on_partial_reclaim = [this](size_t volume_index) {
      if (!are_faults_enabled_ || !scheduler_.draw_percent(30)) return;
      const Duration downtime = scheduler_.draw_skewed_duration(1s);
      record_server_fault(downtime + kMaxPlannedStopDuration);
      services_[volume_index]->stop_server(downtime);
    };
    world_.on_guarded_write = [this](size_t client_index, size_t volume_index) {
      if (are_faults_enabled_ && scheduler_.draw_percent(7))
        disturb_guarded_write(client_index, volume_index);
    };
    services_.push_back(parameters.is_group ? make_group(world_) : make_single_server(world_, 0));
    if (parameters.features[kSecondVolume]) services_.push_back(make_single_server(world_, 1));
    while (clients_.size() < parameters.library_client_count) {
      clients_.push_back(make_library_client(world_, clients_.size(), false));
    }
    if (scheduler.draw_percent(50))
      clients_.push_back(make_minimal_client(world_, clients_.size()));
    world_.server_fault_end = world_.server_outage_end = parameters.is_group ? 5s : 0s;
    for (const auto& client : clients_) client->start_process();
  }

  void run() {
    schedule_fault();
    run_for(5 * lease_);
    are_faults_enabled_ = false;
    run_for(fault_end_ - scheduler_.get_time());

    scheduler_.trace("faults have ended");
    world_.is_stopping = true;
    wait_for_clients();

    record_server_fault({});
    for (const auto& service : services_) service->cut_all_power(10ms);
    clients_.push_back(make_library_client(world_, world_.parameters.get_client_count() - 1, true));
    clients_.back()->start_process();
    wait_for_clients();
  }

 private:
  void run_for(Duration duration) {
    scheduler_.run_until(scheduler_.get_time() + duration, [] { return false; });
  }

  void record_server_fault(Duration duration) {
    const Time end = scheduler_.get_time() + duration;
    fault_end_ = std::max(fault_end_, end);
    world_.record_server_fault(end);
  }

  void wait_for_clients() {
    const Time deadline = scheduler_.get_time() + 6 * lease_ + 30s;
    std::string pending_work;
    do {
      run_for(500ms);
      pending_work.clear();
      for (const auto& client : clients_) pending_work += client->describe_pending_work();
    } while (!pending_work.empty() && scheduler_.get_time() < deadline &&
             scheduler_.get_violation().empty());
    if (!pending_work.empty()) scheduler_.report_violation("liveness: {}", pending_work);
  }

  void schedule_fault() {
    // Some faults come in bursts, to fall inside the recovery from the previous one.
    const Duration gap = scheduler_.draw_percent(25)
                             ? scheduler_.draw_skewed_duration(500ms)
                             : scheduler_.draw_duration({}, 2 * mean_fault_gap_);
    scheduler_.schedule(gap, [this] {
      if (!are_faults_enabled_) return;
      inject_fault();
      schedule_fault();
    });
  }

  /// Only the failure of both the server and the writer shows whether a write was stable.
  void lose_unstable_writes(size_t client_index, size_t volume_index) {
    if (!are_faults_enabled_) return;
    const Duration duration = scheduler_.draw_skewed_duration(1s);
    record_server_fault(duration);
    services_[volume_index]->cut_all_power(duration);
    clients_[client_index]->kill_process(duration);
  }

  /// Keeps the log from becoming durable until a power loss. A second one may follow in the grace
  /// period, which one client may miss.
  /// Returns the time until the first power loss.
  Duration lose_recovery_entry(size_t volume_index) {
    Service& service = *services_[volume_index];
    const Duration downtime = scheduler_.draw_skewed_duration(300ms);
    const Duration first_delay =
        scheduler_.draw_duration({}, 8 * world_.parameters.max_latency + 100ms);
    Duration delay = first_delay;
    service.stall_all_disks(delay + 1ms);
    if (scheduler_.draw_percent(50)) world_.invite_fault(1000);
    for (size_t count = 1 + scheduler_.draw_index(2); count > 0; --count) {
      record_server_fault(delay + downtime);
      scheduler_.schedule(delay, [&service, downtime] { service.cut_all_power(downtime); });
      delay += downtime + scheduler_.draw_duration({}, 1s);
    }
    return first_delay;
  }

  /// Also delays one client's return, or ends the witness, so that any order of reclaims occurs.
  void lose_witnessed_entry(size_t witness_index, size_t volume_index) {
    const Duration delay = lose_recovery_entry(volume_index);
    if (scheduler_.draw_percent(30)) return clients_[witness_index]->end_process_after(delay);
    const Duration duration = scheduler_.draw_duration({}, lease_ / 2);
    fault_end_ = std::max(fault_end_, scheduler_.get_time() + delay + duration);
    scheduler_.schedule(delay, [=, this] {
      const size_t index = scheduler_.draw_index(world_.parameters.library_client_count);
      clients_[index]->block_volume(volume_index, duration);
    });
  }

  /// Makes the lock that guards a write to `volume_index` end while the client still writes.
  void disturb_guarded_write(size_t client_index, size_t volume_index) {
    const Duration duration = scheduler_.draw_duration({}, lease_ * 5 / 2);
    fault_end_ = std::max(fault_end_, scheduler_.get_time() + duration);
    ClientHost& client = *clients_[client_index];
    const size_t other_volume_index = services_.size() - 1 - volume_index;
    const size_t choice = scheduler_.draw_index(6);
    if (choice < 2) return client.block_volume(other_volume_index, duration);
    client.delay_output(volume_index, duration);
    if (choice < 4) return client.end_process_after(scheduler_.draw_skewed_duration(duration));
    for (const ServerAddress& server : world_.servers) {
      if (choice == 4 || server.volume_index != other_volume_index) continue;
      server.host->schedule({}, [&server, client_index] {
        if (server.frontend != nullptr) server.frontend->revoke_client(client_index);
      });
    }
  }

  /// Restarts the servers of one volume, with a rule that refuses one client's resends.
  void refuse_resends(Service& service, Duration duration) {
    const size_t client_index = scheduler_.draw_index(world_.parameters.library_client_count);
    scheduler_.trace("fault: c{} has read-only access for {}", client_index, duration);
    Time& read_only_end = world_.clients[client_index].read_only_end;
    read_only_end = std::max(read_only_end, scheduler_.get_time() + duration);
    service.cut_all_power(duration / 4);
  }

  void inject_fault() {
    scheduler_.count_event("faults");
    const bool is_server_fault = scheduler_.draw_percent(server_fault_percent_);
    const Duration duration = scheduler_.draw_percent(is_server_fault ? 10 : 40)
                                  ? scheduler_.draw_duration(lease_ * 3 / 4, lease_ * 5 / 2)
                                  : scheduler_.draw_skewed_duration(lease_);
    const Time end = scheduler_.get_time() + duration;
    fault_end_ = std::max(fault_end_, end);
    if (is_server_fault) {
      record_server_fault(duration);
      Service& service = *services_[scheduler_.draw_index(services_.size())];
      const bool refuses =
          world_.parameters.features[kRefusals] && duration > 200ms && scheduler_.draw_percent(50);
      refuses ? refuse_resends(service, duration) : service.inject_fault(duration);
    } else if (scheduler_.draw_percent(90)) {
      clients_[scheduler_.draw_index(clients_.size())]->inject_fault(duration);
    } else {
      for (const ServerAddress& server : world_.servers) {
        server.host->schedule({}, [&server, revokes = scheduler_.draw_percent(30)] {
          if (server.frontend == nullptr) return;
          revokes ? server.frontend->revoke_client(std::nullopt)
                  : server.frontend->recall_random_file();
        });
      }
    }
  }

  Scheduler& scheduler_;
  Duration lease_;
  World world_;
  /// Declared before `services_`, which still refer to the clients' hosts when they are destroyed.
  std::vector<std::unique_ptr<ClientHost>> clients_;
  std::vector<std::unique_ptr<Service>> services_;
  Duration mean_fault_gap_;
  size_t server_fault_percent_;
  bool are_faults_enabled_ = true;
  Time fault_end_{};
};

}  // namespace

ScheduleResult run_schedule(const ScheduleOptions& options) {
  spdlog::set_level(options.is_tracing ? spdlog::level::info : spdlog::level::off);
  Scheduler scheduler{options.seed, options.is_tracing};
  Parameters parameters = draw_parameters(scheduler, options.is_group, options.allowed_features);
  parameters.has_host_clients = !options.is_group && options.seed % 4 == 3;
  parameters.has_scattered_locks = options.seed % 47 == 5;
  Schedule{scheduler, parameters}.run();
  scheduler.count_event("simulated_milliseconds", scheduler.get_time() / 1ms);
  return {scheduler.get_violation(), scheduler.get_counters()};
}

}  // namespace rangefs::simulation
