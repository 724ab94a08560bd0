// A clerk or batch job: makes the first conflicting request on its share of the contended files,
// and updates records of any contended file until the close ends. A batch job can also scan.

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <thread>

#include "load/worker.h"

namespace rangefs::load {
namespace {

/// A desktop takes back the ranges of a scan at its next operations on the file.
constexpr Duration kScanRecoveryTime = std::chrono::seconds{1};

struct Task {
  Duration time{};
  uint32_t arrival_index = 0;
  uint32_t record = 0;
  enum class Kind : uint8_t { kHandoff, kUpdate, kProbe, kScan } kind = Kind::kHandoff;
};

/// Tasks that `thread_count` threads take in the order of their times.
struct TaskQueue {
  std::vector<Task> tasks;
  size_t thread_count = 0;
  std::atomic<size_t> next_index = 0;
};

struct ClerkFile {
  /// The threads of a process are one lock owner, so they take turns on a file.
  std::mutex mutex;
  WorkFile file;
};

class Clerk {
 public:
  explicit Clerk(Worker& worker)
      : worker_(worker),
        plan_(worker.get_plan()),
        close_(plan_.get_workload().close),
        arrivals_(plan_.get_arrivals()),
        is_batch_job_(worker.get_process().index >= close_.clerks),
        random_(worker.make_random()) {
    responsive_queue_.thread_count = close_.threads;
    add_handoffs();
    add_updates();
    if (is_batch_job_) add_scans();
    // Growing the descriptor table blocks a process that has threads for an RCU grace period.
    if (worker.get_process().interface == Interface::kMount) {
      ::close(fcntl(STDERR_FILENO, F_DUPFD, files_.size() + 64));
    }
  }

  void run_tasks() {
    std::vector<std::jthread> threads;
    for (TaskQueue* queue : {&responsive_queue_, &stopped_queue_, &scan_queue_}) {
      std::ranges::stable_sort(queue->tasks, {}, &Task::time);
      while (queue->thread_count-- > 0) {
        threads.emplace_back([this, queue] {
          for (size_t index = 0; (index = queue->next_index++) < queue->tasks.size();) {
            run_task(queue->tasks[index]);
          }
        });
      }
    }
  }

  void close_files() {
    for (auto& [arrival_index, clerk_file] : files_) worker_.close_file(clerk_file.file);
  }

 private:
  [[nodiscard]] Duration get_close_end() const { return close_.start + close_.duration; }
  [[nodiscard]] bool has_responsive_holder(uint32_t arrival_index) const {
    return plan_.get_holder(arrivals_[arrival_index].file) == Holder::kResponsive;
  }

  void add_task(const Task& task) {
    const uint32_t file = arrivals_[task.arrival_index].file;
    files_[task.arrival_index].file.number = file;
    if (task.kind == Task::Kind::kScan) {
      scan_queue_.thread_count = 1;
      scan_queue_.tasks.push_back(task);
    } else if (has_responsive_holder(task.arrival_index)) {
      responsive_queue_.tasks.push_back(task);
    } else {
      // Each request that a pause can block gets a thread, so that it delays no other request.
      const Pause pause = plan_.get_pause(plan_.get_holder(file));
      const bool may_block = task.time >= pause.start && task.time < pause.start + pause.length;
      const size_t thread_count = std::max<size_t>(stopped_queue_.thread_count, 1);
      stopped_queue_.thread_count =
          std::min<size_t>(thread_count + (may_block ? 1 : 0), 4 * close_.threads);
      stopped_queue_.tasks.push_back(task);
    }
  }

  void add_handoffs() {
    for (uint32_t index = 0; index < arrivals_.size(); ++index) {
      if (arrivals_[index].clerk != worker_.get_process().index) continue;
      add_task({arrivals_[index].time, index, plan_.draw_data_record(random_)});
    }
  }

  void add_updates() {
    const double rate =
        is_batch_job_ ? close_.batch_updates_per_second : close_.clerk_updates_per_second;
    const ZipfDistribution arrival_indexes(arrivals_.size(), close_.file_skew);
    for (Duration time = close_.start;
         rate > 0 && (time += random_.draw_interval(rate)) < get_close_end();) {
      const uint32_t index = arrival_indexes.draw_index(random_);
      if (time <= arrivals_[index].time) continue;  // Nothing precedes a file's first request.
      const uint32_t held_lock_count = plan_.get_held_lock_count(arrivals_[index].file);
      if (held_lock_count > 0 && random_.draw_flag(close_.probe_fraction)) {
        add_task({time, index, random_.draw_index(held_lock_count), Task::Kind::kProbe});
      } else {
        add_task({time, index, plan_.draw_data_record(random_), Task::Kind::kUpdate});
      }
    }
  }

  /// One ledger after another, each of which has been handed over by a responsive desktop.
  void add_scans() {
    if (close_.scan_records_per_second == 0) return;
    const Duration period = convert_from_seconds(1 / close_.scan_records_per_second);
    for (Duration time = close_.start; (time += period) < get_close_end();) {
      const uint32_t index = random_.draw_index(arrivals_.size());
      if (time <= arrivals_[index].time || !has_responsive_holder(index)) continue;
      for (uint32_t record = 0; record < plan_.get_data_record_count() && time < get_close_end();
           ++record, time += period) {
        add_task({time, index, record, Task::Kind::kScan});
      }
    }
  }

  [[nodiscard]] Metric get_metric(const Task& task) const {
    if (!has_responsive_holder(task.arrival_index)) {
      return task.kind == Task::Kind::kHandoff ? Metric::kStoppedHandoff : Metric::kStoppedFileLock;
    }
    if (task.kind == Task::Kind::kHandoff) return Metric::kHandoff;
    if (task.kind == Task::Kind::kScan) return Metric::kScan;
    return is_batch_job_ ? Metric::kBatchLock : Metric::kClerkLock;
  }

  void run_task(const Task& task) {
    const Duration started_at = worker_.wait_for_arrival(task.time);
    if (task.kind != Task::Kind::kHandoff && started_at > get_close_end() + kOverloadTimeout) {
      return worker_.add_unstarted_samples(get_metric(task), task.time, started_at);
    }
    ClerkFile& clerk_file = files_.at(task.arrival_index);
    const std::lock_guard guard(clerk_file.mutex);
    WorkFile& file = clerk_file.file;
    if (task.kind == Task::Kind::kProbe) return worker_.probe_held_lock(file, task.record);

    const bool is_scan = task.kind == Task::Kind::kScan;
    HandoffTimes& times = worker_.get_shared().get_handoffs()[task.arrival_index];
    if (is_scan) times.scanned_until = started_at + kScanRecoveryTime;
    // The lock's wait includes the read only if one call does both.
    const auto hold = worker_.lock_and_read(file, {task.record, !is_scan});
    if (!hold) return;
    const Duration completed_at = is_scan ? worker_.get_time() : worker_.get_grant_time(*hold);
    if (task.kind == Task::Kind::kHandoff) {
      times.started_at = started_at;
      times.locked_at = completed_at;
    }
    worker_.add_sample(get_metric(task), task.time, completed_at);
    worker_.complete_hold(file, *hold, is_scan ? Access::kNone : Access::kUpdate);
  }

  Worker& worker_;
  const Plan& plan_;
  const Workload::Close& close_;
  const std::vector<Arrival>& arrivals_;
  bool is_batch_job_;
  Random random_;
  TaskQueue responsive_queue_;
  /// Requests on the files of desktops that stop.
  TaskQueue stopped_queue_;
  TaskQueue scan_queue_;
  /// By arrival index.
  std::map<uint32_t, ClerkFile> files_;
};

}  // namespace

void run_clerk(Worker& worker) {
  const auto& close = worker.get_plan().get_workload().close;
  Clerk clerk(worker);
  worker.wait_for_start();
  clerk.run_tasks();
  worker.wait_for_arrival(close.start + close.duration);
  clerk.close_files();
  store_maximum(worker.get_shared().get_totals().last_clerk_close, worker.get_time());
  worker.wait_for_exit();
}

}  // namespace rangefs::load
