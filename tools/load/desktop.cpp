// A desktop: performs serial record operations on its files at a fixed rate.

#include <algorithm>

#include "load/worker.h"

#include "base/experiment.h"

namespace rangefs::load {
namespace {

struct DesktopFile {
  WorkFile file;
  /// When the first conflicting request is scheduled; Duration::max() if there is none.
  Duration contended_at{};
  uint32_t cold_read_count = 0;
  const HandoffTimes* times = nullptr;  ///< Set if a batch job may scan the file.
};

class Desktop {
 public:
  explicit Desktop(Worker& worker)
      : worker_(worker),
        plan_(worker.get_plan()),
        workload_(plan_.get_workload()),
        index_(worker.get_process().index),
        is_responsive_(plan_.get_holder(index_) == Holder::kResponsive),
        random_(worker.make_random()),
        file_numbers_(plan_.get_desktop_files(index_)),
        working_set_size_(plan_.get_working_set_size(file_numbers_.size())),
        file_indexes_(file_numbers_.size(), workload_.desktops.file_skew),
        record_ranks_(working_set_size_, workload_.files.record_skew) {}

  /// Opens the files, takes the long-held locks, and reads the working set once.
  void set_up() {
    for (const uint32_t number : file_numbers_) {
      files_.push_back({worker_.create_file(number, true), plan_.get_contention_time(number)});
      if (plan_.get_owner(number) != index_) continue;
      for (uint32_t index = 0; index < plan_.get_held_lock_count(number); ++index) {
        const auto hold =
            worker_.acquire_lock(files_.back().file, {.record = plan_.get_held_record(index)});
        if (hold) held_locks_.emplace_back(files_.size() - 1, *hold);
      }
    }
    worker_.get_shared().add_count(Counter::kHeldLocks, held_locks_.size());
    if (workload_.close.scan_records_per_second > 0) find_handoff_times();
    if (workload_.desktops.read_fraction == 0) return;
    for (DesktopFile& entry : files_) {
      for (uint32_t rank = 0; rank < working_set_size_; ++rank) {
        const auto hold = worker_.lock_and_read(entry.file, {plan_.get_data_record(rank), false});
        if (hold) worker_.complete_hold(entry.file, *hold, Access::kRead);
      }
    }
  }

  void count_delegations(Counter counter) const {
    worker_.get_shared().add_count(counter,
                                   std::ranges::count_if(files_, [](const DesktopFile& entry) {
                                     return entry.file.handle->is_delegated();
                                   }));
  }

  /// After a delay it catches up. An operation that has not started when the run ends is sampled
  /// with the time that it has waited until then.
  void run_operations() {
    const auto& desktops = workload_.desktops;
    if (desktops.locks_per_second == 0) return;
    const Duration period = convert_from_seconds(desktops.burst / desktops.locks_per_second);
    // With --start-at, the wait for the start can be long, and its probes belong to no operation.
    worker_.wait_for_arrival({});
    message_count_ = worker_.get_message_count();
    for (Duration time = convert_from_seconds(convert_to_seconds(period) * random_.draw_fraction());
         time < workload_.duration; time += period) {
      const Duration now = worker_.wait_for_arrival(time);
      if (now < workload_.duration + kOverloadTimeout) {
        run_burst(time);
      } else {
        worker_.add_unstarted_samples(get_operation_metric(), time, now, desktops.burst);
      }
    }
    release_kept_lock();
    store_maximum(worker_.get_shared().get_totals().last_desktop_server_lock, last_server_lock_);
  }

  void release_held_locks() {
    for (const auto& [file_index, hold] : held_locks_) {
      worker_.complete_hold(files_[file_index].file, hold, Access::kNone);
    }
  }

 private:
  void find_handoff_times() {
    const std::vector<Arrival>& arrivals = plan_.get_arrivals();
    for (DesktopFile& entry : files_) {
      const auto arrival = std::ranges::find(arrivals, entry.file.number, &Arrival::file);
      if (arrival == arrivals.end()) continue;
      entry.times = &worker_.get_shared().get_handoffs()[arrival - arrivals.begin()];
    }
  }

  [[nodiscard]] Metric get_operation_metric() const {
    return is_responsive_ ? Metric::kDesktopOperation : Metric::kStoppedDesktop;
  }

  /// Requests that the library sends between operations count as those of contended files.
  void run_burst(Duration scheduled_at) {
    Traffic traffic{.requests = take_request_count()};
    for (uint32_t index = 0; index < workload_.desktops.burst; ++index) {
      release_kept_lock();
      DesktopFile& entry = choose_file(scheduled_at);
      run_operation(entry, scheduled_at, traffic);
      const uint32_t request_count = take_request_count();
      ++traffic.operations;
      traffic.requests += request_count;
      if (scheduled_at < entry.contended_at) {
        ++traffic.uncontended_operations;
        traffic.uncontended_requests += request_count;
      }
    }
    if (is_responsive_) worker_.get_shared().add_traffic(worker_.get_time(), traffic);
  }

  uint32_t take_request_count() {
    if (is_switch_on(4)) return 0;
    const uint64_t previous_count = std::exchange(message_count_, worker_.get_message_count());
    return message_count_ - previous_count;
  }

  DesktopFile& choose_file(Duration time) {
    if (time >= next_file_switch_) {
      file_index_ = file_indexes_.draw_index(random_);
      const double seconds = convert_to_seconds(workload_.desktops.file_session);
      if (seconds > 0) next_file_switch_ = time + random_.draw_interval(1 / seconds);
    }
    return files_[file_index_];
  }

  /// The records outside the working set in turn, from the least popular one.
  uint32_t take_cold_rank(DesktopFile& entry) const {
    const uint32_t record_count = plan_.get_data_record_count();
    return record_count - 1 - entry.cold_read_count++ % (record_count - working_set_size_);
  }

  void run_operation(DesktopFile& entry, Duration scheduled_at, Traffic& traffic) {
    const auto& desktops = workload_.desktops;
    const bool is_update = random_.draw_flag(desktops.update_fraction);
    const bool reads = is_update || random_.draw_flag(desktops.read_fraction);
    const bool is_cold = reads && random_.draw_flag(desktops.cold_read_fraction);
    const uint32_t rank = is_cold ? take_cold_rank(entry) : record_ranks_.draw_index(random_);
    const RecordLock lock{
        .record = plan_.get_data_record(rank),
        .is_exclusive = is_update || !random_.draw_flag(desktops.shared_fraction)};
    const auto hold =
        reads ? worker_.lock_and_read(entry.file, lock) : worker_.acquire_lock(entry.file, lock);
    if (!hold) return;
    const Duration completed_at = worker_.get_time();
    traffic.writes += is_update ? 1 : 0;
    traffic.cold_reads += is_cold ? 1 : 0;
    worker_.add_sample(get_operation_metric(), scheduled_at, completed_at);
    if (is_responsive_) {
      const bool is_local = hold->grantor == history::Grantor::kClient;
      const Duration granted_at = worker_.get_grant_time(*hold);
      worker_.add_sample(is_local ? Metric::kLocalLock : Metric::kServerLock, scheduled_at,
                         granted_at);
      if (!is_local) last_server_lock_ = granted_at;
      if (is_cold) worker_.add_sample(Metric::kColdRead, scheduled_at, completed_at);
      if (entry.times != nullptr && scheduled_at < entry.times->scanned_until.load()) {
        worker_.add_sample(Metric::kScannedFile, scheduled_at, completed_at);
      }
    }
    if (!is_update && random_.draw_flag(desktops.keep_fraction)) {
      kept_lock_ = {&entry.file, *hold};
    } else {
      worker_.complete_hold(entry.file, *hold, is_update ? Access::kUpdate : Access::kNone);
    }
  }

  void release_kept_lock() {
    if (!kept_lock_) return;
    worker_.complete_hold(*kept_lock_->first, kept_lock_->second, Access::kNone);
    kept_lock_.reset();
  }

  Worker& worker_;
  const Plan& plan_;
  const Workload& workload_;
  uint32_t index_;
  bool is_responsive_;
  Random random_;
  std::vector<uint32_t> file_numbers_;
  /// Records of each file.
  uint32_t working_set_size_;
  ZipfDistribution file_indexes_;
  ZipfDistribution record_ranks_;
  std::vector<DesktopFile> files_;
  size_t file_index_ = 0;
  Duration next_file_switch_{};
  /// Held for the whole run, with indexes into `files_`.
  std::vector<std::pair<size_t, history::Hold>> held_locks_;
  /// Held until the next operation is due.
  std::optional<std::pair<WorkFile*, history::Hold>> kept_lock_;
  Duration last_server_lock_{};
  uint64_t message_count_ = 0;
};

}  // namespace

void run_desktop(Worker& worker) {
  Desktop desktop(worker);
  desktop.set_up();
  worker.wait_for_start();
  desktop.count_delegations(Counter::kDelegatedAtStart);
  desktop.run_operations();
  worker.wait_for_arrival(worker.get_plan().get_workload().duration);
  desktop.count_delegations(Counter::kDelegatedAtEnd);
  worker.wait_for_exit();
  desktop.release_held_locks();
}

}  // namespace rangefs::load
