// A desktop: the only user of its files on a normal day.

#include <algorithm>

#include "load/worker.h"

namespace rangefs::load {
namespace {

class Desktop {
 public:
  explicit Desktop(Worker& worker)
      : worker_(worker),
        workload_(worker.get_plan().get_workload()),
        is_responsive_(worker.get_plan().get_holder(worker.get_process().index) ==
                       Holder::kResponsive),
        random_(worker.make_random()) {}

  void create_files() {
    const Plan& plan = worker_.get_plan();
    for (const uint32_t number : plan.get_desktop_files(worker_.get_process().index)) {
      WorkFile& file = files_.emplace_back(worker_.create_file(number, true));
      const auto result = file.handle->set_size(uint64_t{workload_.files.size_mib} << 20);
      if (!result) throw std::runtime_error(result.error().message);
      // A ledger is never empty.
      if (const auto hold = worker_.acquire_lock(file, {.record = 0})) {
        worker_.complete_hold(file, *hold, Access::kUpdate);
      }
      for (uint32_t index = 0; index < plan.get_held_lock_count(number); ++index) {
        const auto hold = worker_.acquire_lock(file, {.record = plan.get_held_record(index)});
        if (hold) held_locks_.emplace_back(files_.size() - 1, *hold);
      }
    }
    worker_.get_shared().add_count(Counter::kHeldLocks, held_locks_.size());
  }

  void count_delegations(Counter counter) const {
    worker_.get_shared().add_count(
        counter, std::count_if(files_.begin(), files_.end(),
                               [](const WorkFile& file) { return file.handle->is_delegated(); }));
  }

  /// Locks at a fixed rate. After a delay it catches up, until the end of the run.
  void lock_records() {
    const auto& desktops = workload_.desktops;
    if (desktops.locks_per_second == 0) return;
    const ZipfDistribution file_indexes(files_.size(), desktops.file_skew);
    const double period_seconds = desktops.burst / desktops.locks_per_second;
    for (Duration time = convert_from_seconds(period_seconds * random_.draw_fraction());
         time < workload_.duration && worker_.wait_for_arrival(time) < workload_.duration;
         time += convert_from_seconds(period_seconds)) {
      for (uint32_t index = 0; index < desktops.burst; ++index) {
        release_kept_lock();
        lock_record(files_[file_indexes.draw_index(random_)], time);
      }
    }
    release_kept_lock();
    store_maximum(worker_.get_shared().get_totals().last_desktop_server_lock, last_server_lock_);
  }

  void release_held_locks() {
    for (const auto& [file_index, hold] : held_locks_) {
      worker_.complete_hold(files_[file_index], hold, Access::kNone);
    }
  }

 private:
  void lock_record(WorkFile& file, Duration scheduled_at) {
    const auto& desktops = workload_.desktops;
    const bool is_update = random_.draw_flag(desktops.update_fraction);
    const auto hold = worker_.acquire_lock(
        file, {.record = worker_.get_plan().draw_record(random_),
               .is_exclusive = is_update || !random_.draw_flag(desktops.shared_fraction)});
    if (!hold) return;
    if (is_responsive_) {
      const bool is_local = hold->grantor == history::Grantor::kClient;
      const Duration granted_at = worker_.get_grant_time(*hold);
      worker_.add_sample(is_local ? Metric::kLocalLock : Metric::kServerLock, scheduled_at,
                         granted_at);
      if (!is_local) last_server_lock_ = granted_at;
    }
    if (!is_update && random_.draw_flag(desktops.keep_fraction)) {
      kept_lock_ = {&file, *hold};
    } else {
      worker_.complete_hold(file, *hold, is_update ? Access::kUpdate : Access::kNone);
    }
  }

  void release_kept_lock() {
    if (!kept_lock_) return;
    worker_.complete_hold(*kept_lock_->first, kept_lock_->second, Access::kNone);
    kept_lock_.reset();
  }

  Worker& worker_;
  const Workload& workload_;
  bool is_responsive_;
  Random random_;
  std::vector<WorkFile> files_;
  /// Held for the whole run, with indexes into `files_`.
  std::vector<std::pair<size_t, history::Hold>> held_locks_;
  /// Held until the next lock is due.
  std::optional<std::pair<WorkFile*, history::Hold>> kept_lock_;
  Duration last_server_lock_{};
};

}  // namespace

void run_desktop(Worker& worker) {
  Desktop desktop(worker);
  desktop.create_files();
  worker.wait_for_start();
  desktop.count_delegations(Counter::kDelegatedAtStart);
  desktop.lock_records();
  worker.wait_for_arrival(worker.get_plan().get_workload().duration);
  desktop.count_delegations(Counter::kDelegatedAtEnd);
  worker.wait_for_exit();
  desktop.release_held_locks();
}

}  // namespace rangefs::load
