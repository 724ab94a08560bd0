// A clerk or batch job: makes the first conflicting request on its share of the contended files,
// and updates records of any contended file until the close ends.

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <thread>

#include "load/worker.h"

namespace rangefs::load {
namespace {

struct Task {
  Duration time{};
  uint32_t arrival_index = 0;
  uint32_t record = 0;
  enum class Kind : uint8_t { kHandoff, kUpdate, kProbe } kind = Kind::kHandoff;
};

struct ClerkFile {
  /// The threads of a process are one lock owner, so they take turns on a file.
  std::mutex mutex;
  WorkFile file;
};

bool is_batch_job(const Worker& worker) {
  return worker.get_process().index >= worker.get_plan().get_workload().close.clerks;
}

std::vector<Task> make_tasks(const Worker& worker) {
  const Plan& plan = worker.get_plan();
  const Workload& workload = plan.get_workload();
  const auto& close = workload.close;
  const std::vector<Arrival>& arrivals = plan.get_arrivals();
  Random random = worker.make_random();
  std::vector<Task> tasks;
  for (uint32_t index = 0; index < arrivals.size(); ++index) {
    if (arrivals[index].clerk != worker.get_process().index) continue;
    tasks.push_back({arrivals[index].time, index, plan.draw_record(random)});
  }

  const double rate =
      is_batch_job(worker) ? close.batch_updates_per_second : close.clerk_updates_per_second;
  const ZipfDistribution arrival_indexes(arrivals.size(), close.file_skew);
  for (Duration time = close.start;
       rate > 0 && (time += random.draw_interval(rate)) < close.start + close.duration;) {
    const uint32_t index = arrival_indexes.draw_index(random);
    const uint32_t file = arrivals[index].file;
    // Nothing precedes a file's first request. A popular file of a paused desktop would occupy
    // every thread, and measure the generator instead of the server.
    const bool is_paused =
        plan.get_holder(file) > Holder::kSlow && time < close.start + workload.desktops.pause;
    if (time <= arrivals[index].time || is_paused) continue;
    const uint32_t held_lock_count = plan.get_held_lock_count(file);
    if (held_lock_count > 0 && random.draw_flag(close.probe_fraction)) {
      tasks.push_back({time, index, random.draw_index(held_lock_count), Task::Kind::kProbe});
    } else {
      tasks.push_back({time, index, plan.draw_record(random), Task::Kind::kUpdate});
    }
  }
  std::stable_sort(tasks.begin(), tasks.end(),
                   [](const Task& left, const Task& right) { return left.time < right.time; });
  return tasks;
}

void run_task(Worker& worker, const Task& task, ClerkFile& clerk_file) {
  const Duration started_at = worker.wait_for_arrival(task.time);
  const Workload& workload = worker.get_plan().get_workload();
  if (task.kind != Task::Kind::kHandoff &&
      started_at > workload.close.start + workload.close.duration + std::chrono::seconds{1}) {
    return;  // Overloaded; the achieved rate shows it.
  }
  const std::lock_guard guard(clerk_file.mutex);
  WorkFile& file = clerk_file.file;
  if (task.kind == Task::Kind::kProbe) return worker.probe_held_lock(file, task.record);

  const auto hold = worker.acquire_lock(file, {.record = task.record});
  if (!hold) return;
  const Duration locked_at = worker.get_grant_time(*hold);
  if (task.kind == Task::Kind::kHandoff) {
    worker.get_shared().get_handoffs()[task.arrival_index] = {started_at, locked_at};
  }
  if (worker.get_plan().get_holder(file.number) == Holder::kResponsive) {
    const Metric later_metric = is_batch_job(worker) ? Metric::kBatchLock : Metric::kClerkLock;
    worker.add_sample(task.kind == Task::Kind::kHandoff ? Metric::kHandoff : later_metric,
                      task.time, locked_at);
  }
  worker.complete_hold(file, *hold, Access::kUpdate);
}

}  // namespace

void run_clerk(Worker& worker) {
  const auto& close = worker.get_plan().get_workload().close;
  const std::vector<Task> tasks = make_tasks(worker);
  std::map<uint32_t, ClerkFile> files;
  for (const Task& task : tasks) {
    files[task.arrival_index].file.number =
        worker.get_plan().get_arrivals()[task.arrival_index].file;
  }
  // Growing the descriptor table blocks a process that has threads for an RCU grace period.
  if (worker.get_process().interface == Interface::kMount) {
    ::close(fcntl(STDERR_FILENO, F_DUPFD, files.size() + 64));
  }
  worker.wait_for_start();

  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(close.threads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = 0; (index = next_index++) < tasks.size();) {
        run_task(worker, tasks[index], files.at(tasks[index].arrival_index));
      }
    });
  }
  threads.clear();

  worker.wait_for_arrival(close.start + close.duration);
  for (auto& [arrival_index, clerk_file] : files) worker.close_file(clerk_file.file);
  store_maximum(worker.get_shared().get_totals().last_clerk_close, worker.get_time());
  worker.wait_for_exit();
}

}  // namespace rangefs::load
