#include "simulation/model/frontend.h"
#include "simulation/model/service.h"
#include "simulation/model/stepped_store.h"

namespace rangefs::simulation {
namespace {

class SingleServer final : public Service {
 public:
  SingleServer(World& world, size_t volume_index)
      : world_(world),
        scheduler_(world.scheduler),
        host_(scheduler_, fmt::format("volume{}", volume_index), world.parameters.max_latency),
        address_(world.servers.emplace_back(
            ServerAddress{.host = &host_, .volume_index = volume_index})),
        store_(world, host_, nullptr) {
    start_process();
  }

  void inject_fault(Duration duration) override {
    if (!frontend_) return;
    switch (scheduler_.draw_index(6)) {
      case 0:
        scheduler_.trace("fault: {} is killed for {}", host_.get_name(), duration);
        end_process(duration);
        break;
      case 1:
        scheduler_.trace("fault: {} is paused for {}", host_.get_name(), duration);
        host_.pause_process(duration);
        break;
      case 2:
        scheduler_.trace("fault: the disk of {} stalls for {}", host_.get_name(), duration);
        store_.stall_disk(duration);
        break;
      case 3: {
        // Widens the interval in which replies could precede the writes that they depend on.
        const Duration stall = scheduler_.draw_duration({}, duration);
        scheduler_.trace("fault: the disk of {} stalls for {}, until a power loss",
                         host_.get_name(), stall);
        store_.stall_disk(stall);
        scheduler_.schedule(stall, [this, rest = duration - stall] { cut_all_power(rest); });
        break;
      }
      default:
        cut_all_power(duration);
    }
  }

  void kill_server(const Host& /*host*/, Duration downtime) override { end_process(downtime); }

  void stop_server(Duration downtime) override {
    if (!frontend_) return;
    scheduler_.trace("fault: {} stops for {}", host_.get_name(), downtime);
    frontend_->prepare_stop();
    host_.schedule(scheduler_.draw_skewed_duration(kMaxPlannedStopDuration),
                   [=, this] { end_process(downtime); });
  }

  void stall_all_disks(Duration duration) override { store_.stall_disk(duration); }

  void cut_all_power(Duration duration) override {
    if (!frontend_) return;
    scheduler_.trace("fault: {} loses power for {}", host_.get_name(), duration);
    scheduler_.count_event("power_losses");
    end_process(duration);
    store_.cut_power();
    if (scheduler_.draw_percent(25)) interrupt_recovery();
    if (scheduler_.draw_percent(50)) host_.block_output(nullptr, duration);
  }

 private:
  void start_process() {
    if (const auto result = store_.open_store(StoreRole::kStandalone); !result) {
      scheduler_.report_violation("data: the store does not open: {}", result.error().message);
      return;
    }
    frontend_ = std::make_unique<Frontend>(world_, address_, *store_.get_store(), nullptr,
                                           [this] { store_.wake_tasks(); });
  }

  void end_process(Duration downtime) {
    frontend_.reset();
    store_.close_store();
    host_.end_process();
    host_.schedule(downtime, [this] { start_process(); });
  }

  /// A second power loss, inside recovery or the checkpoint that follows it.
  void interrupt_recovery() {
    store_.get_disk()->fail_after_operations(scheduler_.draw_index(12));
    if (store_.open_store(StoreRole::kStandalone)) {
      static_cast<void>(store_.get_store()->write_checkpoint());
    }
    store_.cut_power();
  }

  World& world_;
  Scheduler& scheduler_;
  Host host_;
  ServerAddress& address_;
  SteppedStore store_;
  std::unique_ptr<Frontend> frontend_;
};

}  // namespace

std::unique_ptr<Service> make_single_server(World& world, size_t volume_index) {
  return std::make_unique<SingleServer>(world, volume_index);
}

}  // namespace rangefs::simulation
