#include "simulation/model/stepped_store.h"

#include <algorithm>

namespace rangefs::simulation {

SteppedStore::SteppedStore(World& world, Host& host, Action on_step)
    : world_(world), host_(host), on_step_(std::move(on_step)) {}

StoreOptions SteppedStore::make_options(StoreRole role) const {
  StoreOptions options = make_stepped_options(world_.scheduler.draw_bits());
  options.role = role;
  options.log_bytes = world_.parameters.log_bytes;
  return options;
}

IoResult<> SteppedStore::open_store(StoreRole role) {
  close_store();
  auto store = LogStore::open(disk_, make_options(role));
  if (!store) return tl::make_unexpected(store.error());
  store_ = std::move(*store);
  wake_tasks();
  return {};
}

void SteppedStore::close_store() {
  if (store_)
    world_.scheduler.count_event("checkpoints", store_->get_statistics().checkpoint_count);
  store_.reset();
  ++open_count_;
  is_step_scheduled_ = false;
}

void SteppedStore::cut_power() {
  close_store();
  disk_->crash(world_.scheduler.draw_bits());
}

void SteppedStore::replace_disk(std::shared_ptr<MemoryDisk> disk) {
  close_store();
  disk_ = std::move(disk);
}

void SteppedStore::stall_disk(Duration duration) {
  stall_end_ = std::max(stall_end_, world_.scheduler.get_time() + duration);
  disk_->evict_cache();
}

void SteppedStore::wake_tasks() {
  if (!store_ || std::exchange(is_step_scheduled_, true)) return;
  Scheduler& scheduler = world_.scheduler;
  const Duration delay = scheduler.draw_skewed_duration(world_.parameters.max_disk_latency);
  host_.schedule(std::max(delay, stall_end_ - scheduler.get_time()),
                 [this, open_count = open_count_] {
                   if (open_count == open_count_) run_step();
                 });
}

void SteppedStore::run_step() {
  is_step_scheduled_ = false;
  const size_t first_index = world_.scheduler.draw_index(kStoreTasks.size());
  for (size_t offset = 0; offset < kStoreTasks.size(); ++offset) {
    if (store_->run_task(kStoreTasks[(first_index + offset) % kStoreTasks.size()])) {
      wake_tasks();
      if (on_step_) on_step_();
      return;
    }
  }
}

}  // namespace rangefs::simulation
