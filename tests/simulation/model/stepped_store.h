#pragma once

#include "simulation/model/world.h"
#include "storage/support/memory_disk.h"

namespace rangefs::simulation {

/// The production LogStore on a disk in memory. Its tasks run one at a time, in random order and
/// with random delays, so that a crash can fall between any two.
class SteppedStore {
 public:
  /// `on_step` runs after each task.
  SteppedStore(World& world, Host& host, Action on_step);

  /// Leaves the store closed on failure.
  IoResult<> open_store(StoreRole role);
  /// Writes nothing, like a killed process.
  void close_store();
  /// Closes the store, then drops or tears the unsynced writes.
  void cut_power();
  /// Closes the store and exchanges its disk.
  void replace_disk(std::shared_ptr<MemoryDisk> disk);
  /// Schedules the tasks, unless they are scheduled already.
  void wake_tasks();
  void stall_disk(Duration duration);

  [[nodiscard]] LogStore* get_store() const { return store_.get(); }
  [[nodiscard]] const std::shared_ptr<MemoryDisk>& get_disk() const { return disk_; }
  [[nodiscard]] StoreOptions make_options(StoreRole role) const;

 private:
  void run_step();

  World& world_;
  Host& host_;
  Action on_step_;
  std::shared_ptr<MemoryDisk> disk_ = std::make_shared<MemoryDisk>();
  std::unique_ptr<LogStore> store_;
  uint64_t open_count_ = 0;
  bool is_step_scheduled_ = false;
  Time stall_end_{};
};

}  // namespace rangefs::simulation
