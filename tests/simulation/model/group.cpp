#include <algorithm>

#include "simulation/model/replica.h"
#include "simulation/model/service.h"

namespace rangefs::simulation {
namespace {

/// Returns nothing if the data is not cached.
std::optional<std::string> read_contents(Store& store, FileId file_id) {
  std::string data(store.get_metadata(file_id).value().size, '\0');
  return store.read_file(file_id, 0, data) ? std::optional{data} : std::nullopt;
}

class Group final : public Service {
 public:
  explicit Group(World& world)
      : scheduler_(world.scheduler),
        environment_{.etcd_host = Host{scheduler_, "etcd", world.parameters.max_latency}} {
    for (const char* name : {"s0", "s1", "s2"}) replicas_.emplace_back(world, environment_, name);
    for (ReplicaHost& replica : replicas_) replica.start_process();
  }

  void inject_fault(Duration duration) override {
    ReplicaHost& replica = draw_replica();
    Host& host = replica.get_host();
    const auto trace_fault = [&](const char* fault) {
      scheduler_.trace("fault: {}: {} for {}", host.get_name(), fault, duration);
    };
    if (!replica.is_running()) return;
    check_equal_contents();
    switch (scheduler_.draw_index(13)) {
      case 0:
        trace_fault("killed");
        replica.end_process(duration);
        break;
      case 1:
        trace_fault("power loss");
        cut_power(replica, duration);
        break;
      case 2:
        trace_fault("paused");
        host.pause_process(duration);
        break;
      case 3:
        trace_fault("disk stall");
        replica.get_stepped_store().stall_disk(duration);
        break;
      case 4:
        trace_fault("cut off from its peers and etcd, but not from clients");
        isolate_server(host, duration);
        break;
      case 5:
        trace_fault("one-way partition");
        scheduler_.draw_percent(50) ? host.block_output(nullptr, duration)
                                    : host.block_input(duration);
        break;
      case 6:
        trace_fault("cut off from one peer");
        block_both_directions(host, draw_replica().get_host(), duration);
        break;
      case 7:
        trace_fault("connection reset");
        if (const auto link = host.draw_link()) link->reset();
        break;
      case 8:
        scheduler_.trace("fault: etcd is unavailable for {}", duration);
        scheduler_.draw_percent(50) ? environment_.etcd_host.block_input(duration)
                                    : environment_.etcd_host.block_output(nullptr, duration);
        break;
      case 9:
        host.schedule({}, [&replica] { replica.switch_over(); });
        break;
      case 10:
        if (!roll_back_standbys(duration)) cut_all_power(duration);
        break;
      default:
        lose_disk(replica, duration);
    }
    for (ReplicaHost& other : replicas_) {
      if (scheduler_.draw_percent(40)) other.save_disk_image();
    }
  }

  void kill_server(const Host& host, Duration downtime) override {
    environment_.replicas.at(host.get_name())->end_process(downtime);
  }

  void isolate_server(Host& host, Duration duration) override {
    for (ReplicaHost& peer : replicas_) block_both_directions(host, peer.get_host(), duration);
    block_both_directions(host, environment_.etcd_host, duration);
  }

  void switch_over() override {
    for (ReplicaHost& replica : replicas_) replica.switch_over();
  }

  void stop_server(Duration /*downtime*/) override {
    for (ReplicaHost& replica : replicas_) replica.prepare_stop();
    scheduler_.schedule(scheduler_.draw_skewed_duration(kMaxPlannedStopDuration),
                        [this] { switch_over(); });
  }

  void stall_all_disks(Duration duration) override {
    for (ReplicaHost& replica : replicas_) replica.get_stepped_store().stall_disk(duration);
  }

  void cut_all_power(Duration duration) override {
    check_equal_contents();
    scheduler_.trace("fault: all servers lose power for up to {}", duration);
    for (ReplicaHost& replica : replicas_) {
      if (replica.is_running()) cut_power(replica, scheduler_.draw_duration({}, duration));
    }
  }

 private:
  /// A difference would stay hidden from clients until that replica became the primary.
  void check_equal_contents() {
    for (size_t index = 0; index < replicas_.size(); ++index) {
      LogStore* first = replicas_[index].get_stepped_store().get_store();
      LogStore* second = replicas_[(index + 1) % replicas_.size()].get_stepped_store().get_store();
      if (first == nullptr || second == nullptr ||
          first->get_last_cursor() != second->get_last_cursor())
        continue;
      for (FileId file_id = kRootFileId + 1; first->get_metadata(file_id); ++file_id) {
        const auto first_data = read_contents(*first, file_id);
        const auto second_data = read_contents(*second, file_id);
        if (!first_data || !second_data) continue;
        scheduler_.count_event("compared_files");
        if (*first_data == *second_data) continue;
        scheduler_.report_violation("data: replicas with equal logs differ in file ID {}", file_id);
      }
    }
  }

  /// Prefers the primary.
  ReplicaHost& draw_replica() {
    for (ReplicaHost& replica : replicas_) {
      if (replica.is_primary() && scheduler_.draw_percent(40)) return replica;
    }
    return replicas_[scheduler_.draw_index(replicas_.size())];
  }

  static void block_both_directions(Host& first, Host& second, Duration duration) {
    first.block_output(&second, duration);
    second.block_output(&first, duration);
  }

  void cut_power(ReplicaHost& replica, Duration duration) {
    scheduler_.count_event("power_losses");
    replica.end_process(duration);
    replica.get_stepped_store().cut_power();
    replica.get_host().block_output(nullptr, duration);
  }

  [[nodiscard]] bool has_three_equal_copies() {
    if (environment_.etcd_value->in_sync.size() < replicas_.size()) return false;
    const DiskState first = replicas_.front().get_disk_state();
    return std::all_of(replicas_.begin(), replicas_.end(), [&](const ReplicaHost& replica) {
      const DiskState disk = replica.get_disk_state();
      const auto& in_sync = environment_.etcd_value->in_sync;
      return !disk.is_empty() && disk.durable_position == first.tail.position &&
             std::any_of(in_sync.begin(), in_sync.end(),
                         [&](const Replica& entry) { return entry.disk_id == disk.disk_id; });
    });
  }

  /// The group tolerates one lost disk at a time, once it has formed.
  void lose_disk(ReplicaHost& replica, Duration duration) {
    if (environment_.last_serving_epoch == 0 || (has_lost_disk_ && !has_three_equal_copies()))
      return;
    has_lost_disk_ = true;
    cut_power(replica, duration);
    const bool is_old = replica.restore_disk_image();
    if (!is_old) replica.replace_disk();
    scheduler_.trace("fault: {} returns with an {} disk after {}", replica.get_host().get_name(),
                     is_old ? "old" : "empty", duration);
    scheduler_.count_event(is_old ? "old_disks" : "empty_disks");
  }

  /// All servers lose power, and both standbys return first, with old images. Returns false unless
  /// they have images, and the primary's disk is complete.
  bool roll_back_standbys(Duration duration) {
    const auto is_ready = [](const ReplicaHost& replica) {
      return replica.is_running() && (replica.is_primary() || replica.has_disk_image());
    };
    const auto primary = std::ranges::find_if(replicas_, &ReplicaHost::is_primary);
    if (primary == replicas_.end() || !std::ranges::all_of(replicas_, is_ready) ||
        environment_.etcd_value->primary != primary->get_host().get_name() ||
        primary->get_disk_state().durable_position < primary->get_disk_state().tail.position ||
        (has_lost_disk_ && !has_three_equal_copies())) {
      return false;
    }
    // Two images with earlier disk IDs are two lost disks, after which such a group must stop.
    if (environment_.etcd_value->commits_on_majority &&
        std::ranges::none_of(replicas_, [&](const ReplicaHost& replica) {
          return &replica != &*primary && replica.has_image_of_current_disk();
        })) {
      scheduler_.count_event("omitted_losses_of_two_disks");
      return false;
    }
    scheduler_.trace("fault: all servers lose power; the standbys return with old disks");
    scheduler_.count_event("rollbacks_of_both_standbys");
    has_lost_disk_ = true;
    for (ReplicaHost& replica : replicas_) {
      const bool is_standby = &replica != &*primary;
      cut_power(replica, is_standby ? duration / 8 : duration);
      if (is_standby) replica.restore_disk_image();
    }
    return true;
  }

  Scheduler& scheduler_;
  GroupEnvironment environment_;
  std::deque<ReplicaHost> replicas_;
  bool has_lost_disk_ = false;
};

}  // namespace

std::unique_ptr<Service> make_group(World& world) { return std::make_unique<Group>(world); }

}  // namespace rangefs::simulation
