// Processes that repeat one operation: bystanders, and the processes of throughput workloads.

#include <set>

#include "load/worker.h"

namespace rangefs::load {
namespace {

/// Calls `operate` with the scheduled time of each Poisson arrival, or back to back if
/// `operations_per_second` is 0.
void repeat_operation(Worker& worker, double operations_per_second, Random random, Metric metric,
                      const std::function<void(Duration)>& operate) {
  const Duration end = worker.get_plan().get_workload().duration;
  worker.wait_for_start();
  if (operations_per_second == 0) worker.wait_for_arrival({});
  for (Duration time{};;) {
    if (operations_per_second == 0) {
      time = worker.get_time();
      if (time >= end) break;
    } else {
      time += random.draw_interval(operations_per_second);
      if (time >= end) break;
      if (const Duration now = worker.wait_for_arrival(time); now >= end + kOverloadTimeout) {
        worker.add_unstarted_samples(metric, time, now);
        continue;
      }
    }
    operate(time);
  }
  worker.wait_for_exit();
}

class ThroughputProcess {
 public:
  explicit ThroughputProcess(Worker& worker)
      : worker_(worker),
        plan_(worker.get_plan()),
        load_(plan_.get_workload().throughput),
        index_(worker.get_process().index),
        random_(worker.make_random()) {}

  /// Opens popular files, which other processes have open too.
  void open_shared_files() {
    std::set<uint32_t> chosen;
    while (chosen.size() < std::min(load_.files_per_process, load_.file_count)) {
      chosen.insert(file_indexes_.draw_index(random_));
    }
    for (const uint32_t index : chosen) {
      files_.push_back(worker_.create_file(plan_.get_throughput_file(index), false));
    }
  }

  /// Lists the files that belong to process `owner_index`. That process creates them.
  void list_private_files(uint32_t owner_index, bool stays_open) {
    for (uint32_t index = 0; index < load_.files_per_process; ++index) {
      WorkFile& file = files_.emplace_back();
      file.number = plan_.get_throughput_file(owner_index * load_.files_per_process + index);
      const bool is_owner = owner_index == index_;
      if (is_owner || stays_open) file = worker_.create_file(file.number, is_owner && stays_open);
      if (!stays_open) worker_.close_file(file);
    }
  }

  void lock_record(Duration scheduled_at) {
    WorkFile& file = files_[random_.draw_index(files_.size())];
    const bool is_exclusive = !random_.draw_flag(load_.shared_fraction);
    const RecordLock lock{plan_.draw_record(random_), is_exclusive};
    const bool reads = load_.operation != Operation::kLock;
    const auto hold = reads ? worker_.lock_and_read(file, lock) : worker_.acquire_lock(file, lock);
    if (!hold) return;
    worker_.complete_hold(file, *hold, reads && is_exclusive ? Access::kUpdate : Access::kNone);
    worker_.add_sample(Metric::kOperation, scheduled_at, worker_.get_time());
  }

  /// Creates this process's share of the files that all processes use.
  void create_shared_files() {
    for (uint32_t index = index_; index < load_.file_count; index += load_.get_process_count()) {
      WorkFile file = worker_.create_file(plan_.get_throughput_file(index), false);
      worker_.close_file(file);
    }
  }

  /// Opens one of those files, makes a locked durable update, and closes it.
  void open_and_update(Duration scheduled_at) {
    WorkFile file{plan_.get_throughput_file(file_indexes_.draw_index(random_))};
    const auto hold = worker_.lock_and_read(file, {plan_.draw_record(random_)});
    if (hold) worker_.complete_hold(file, *hold, Access::kUpdate);
    worker_.close_file(file);
    if (hold) worker_.add_sample(Metric::kOperation, scheduled_at, worker_.get_time());
  }

  /// Times a batch of pairs on a private file. Recording each hold would cost as much as the pair.
  void lock_privately(Duration scheduled_at) {
    constexpr uint32_t kPairCount = 1000;
    LedgerFile& file = *files_[random_.draw_index(files_.size())].handle;
    for (uint32_t record = 0; record < kPairCount; ++record) {
      if (!file.lock_record({record}) || !file.unlock_record(record)) {
        throw std::runtime_error("cannot lock or unlock a private file");
      }
    }
    const Duration now = worker_.get_time();
    worker_.get_shared().add_samples(Metric::kOperation, scheduled_at, now,
                                     (now - scheduled_at) / kPairCount, kPairCount);
  }

  /// Opens the next file with a request for a delegation, takes a lock, and closes it.
  void reopen_file(Duration scheduled_at) {
    WorkFile& file = files_[operation_count_++ % files_.size()];
    const bool is_race = load_.operation == Operation::kRace;
    // An open alone recalls nothing, so in a race the lock goes with it.
    if (!is_race && !worker_.open_file(file, true)) return;
    const auto hold = worker_.acquire_lock(file, {.record = 0}, true);
    if (!hold) return;
    worker_.complete_hold(file, *hold, is_race ? Access::kUpdate : Access::kNone);
    // This lock is local if the client believes that it has the delegation.
    if (const auto second = is_race ? worker_.lock_and_read(file, {.record = 0}) : std::nullopt) {
      worker_.complete_hold(file, *second, Access::kRead);
    }
    worker_.close_file(file);
    worker_.add_sample(Metric::kOperation, scheduled_at, worker_.get_time());
  }

  /// The first process of three has ranges of the next file, and asks for the record that the third
  /// visited last time. The second has just written another record, so the grant's reply waits for
  /// the disk. Meanwhile the third locks the contended record, whose recall overtakes that reply.
  void race_for_range(Duration scheduled_at) {
    constexpr Duration kPreparationTime = std::chrono::milliseconds{1};
    constexpr Duration kStepTime = std::chrono::microseconds{100};
    constexpr uint32_t kWrittenRecord = 2;
    constexpr uint32_t kVisitedRecord = 4;
    constexpr uint32_t kPrivateRecord = 6;
    constexpr uint32_t kPrivateLockCount = 12;  // Keeps the first process's credit positive.
    // It changes with each round, so that it is in the first process's ranges in either order.
    const uint32_t contended_record = 1 + 2 * (operation_count_ / files_.size() % 4);
    WorkFile& file = files_[operation_count_++ % files_.size()];
    const auto access_record = [&](uint32_t record, Access access) {
      if (const auto hold = worker_.lock_and_read(file, {record})) {
        worker_.complete_hold(file, *hold, access);
      }
    };
    const Duration start_time = scheduled_at + kPreparationTime;
    if (index_ % 3 == 0) {
      worker_.wait_for_arrival(start_time + kStepTime);
      access_record(kVisitedRecord, Access::kRead);
      access_record(contended_record, Access::kRead);
      for (uint32_t index = 0; index < kPrivateLockCount; ++index) {
        access_record(kPrivateRecord, Access::kRead);
      }
    } else if (index_ % 3 == 2) {
      worker_.wait_for_arrival(start_time + 3 * kStepTime);
      access_record(contended_record, Access::kUpdate);
      access_record(kVisitedRecord, Access::kRead);
    } else if (const auto hold = worker_.lock_and_read(file, {kWrittenRecord})) {
      worker_.wait_for_arrival(start_time);
      worker_.complete_hold(file, *hold, Access::kUpdate);
    }
    worker_.add_sample(Metric::kOperation, scheduled_at, worker_.get_time());
  }

 private:
  Worker& worker_;
  const Plan& plan_;
  const Workload::Throughput& load_;
  uint32_t index_;
  Random random_;
  const ZipfDistribution file_indexes_{load_.file_count, load_.file_skew};
  std::vector<WorkFile> files_;
  size_t operation_count_ = 0;
};

}  // namespace

void run_throughput(Worker& worker) {
  const Workload& workload = worker.get_plan().get_workload();
  const auto& load = workload.throughput;
  ThroughputProcess process(worker);
  // The processes of a race have the same files and the same schedule.
  const uint32_t index = worker.get_process().index;
  const uint32_t leader_index = index - index % load.get_group_size();
  auto operate = &ThroughputProcess::lock_record;
  if (load.operation == Operation::kLock || load.operation == Operation::kUpdate) {
    process.open_shared_files();
  } else if (load.operation == Operation::kOpenUpdate) {
    process.create_shared_files();
    operate = &ThroughputProcess::open_and_update;
  } else if (load.operation == Operation::kRangeRace) {
    process.list_private_files(leader_index, true);
    operate = &ThroughputProcess::race_for_range;
  } else {
    const bool is_local = load.operation == Operation::kLocalLock;
    process.list_private_files(leader_index, is_local);
    operate = is_local ? &ThroughputProcess::lock_privately : &ThroughputProcess::reopen_file;
  }
  repeat_operation(worker, load.operations_per_second / load.get_process_count(),
                   Random(workload.seed, leader_index + 1), Metric::kOperation,
                   [&](Duration scheduled_at) { (process.*operate)(scheduled_at); });
}

void run_bystander(Worker& worker) {
  const Plan& plan = worker.get_plan();
  WorkFile file = worker.create_file(plan.get_bystander_file(worker.get_process().index), false);
  worker.close_file(file);
  Random random = worker.make_random();
  repeat_operation(worker, plan.get_workload().bystanders.operations_per_second,
                   Random(plan.get_workload().seed, ~file.number), Metric::kBystander,
                   [&](Duration scheduled_at) {
                     const auto hold = worker.acquire_lock(file, {plan.draw_record(random)});
                     if (!hold) return;
                     worker.complete_hold(file, *hold, Access::kUpdate);
                     worker.close_file(file);
                     worker.add_sample(Metric::kBystanderLock, scheduled_at,
                                       worker.get_grant_time(*hold));
                     worker.add_sample(Metric::kBystander, scheduled_at, worker.get_time());
                   });
}

}  // namespace rangefs::load
