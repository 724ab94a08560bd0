#include "client/driver/deadlock_detector.h"

#include <absl/container/btree_set.h>
#include <absl/hash/hash.h>
#include <pthread.h>
#include <unistd.h>

#include <random>

#include "client/core/lock_waits.h"
#include "client/driver/driver.h"
#include "client/driver/library_thread.h"
#include "client/driver/thread_states.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// A process is examined again after a quarter of the age of its latest wait, within these bounds.
/// The upper one is well below the time for which the server keeps a report.
constexpr Duration kMinInterval = 100ms;
constexpr Duration kMaxInterval = 1s;

/// What the clients of this process share. Never destroyed, because the thread is detached.
struct Registry {
  static Registry& get_instance() {
    static Registry* instance = [] {
      // A child has none of the threads, and the mutex may be locked.
      pthread_atfork(nullptr, nullptr, [] { new (&get_instance()) Registry; });
      return new Registry;
    }();
    return *instance;
  }

  std::mutex mutex;
  uint64_t process_secret = 0;
  std::vector<std::weak_ptr<Driver>> drivers;
  absl::btree_set<pid_t> waiting_thread_ids;
  std::function<bool(uint32_t)> shared_lock_check;
  bool is_thread_running = false;
  bool is_pass_requested = false;
};

struct WaitingProcess {
  std::vector<std::pair<std::shared_ptr<Driver>, LockWait>> waits;
  /// It has a call that can end by itself.
  bool may_continue = false;
  TimePoint latest_start_time;
};

/// The driver that serves the process, and its ID; or null and 0 for this process.
using ProcessKey = std::pair<const Driver*, uint32_t>;

struct Snapshot {
  std::map<ProcessKey, WaitingProcess> processes;
  absl::btree_set<pid_t> waiting_thread_ids;  ///< /proc does not tell a non-dumpable process.
  uint64_t started_call_count = 0;            ///< Of all drivers.
  size_t wait_count = 0;
  bool has_unbounded_wait = false;
};

std::vector<std::shared_ptr<Driver>> list_drivers() {
  Registry& registry = Registry::get_instance();
  std::vector<std::shared_ptr<Driver>> drivers;
  const std::scoped_lock lock{registry.mutex};
  for (const auto& weak : registry.drivers) {
    if (auto driver = weak.lock()) drivers.push_back(std::move(driver));
  }
  return drivers;
}

void add_waits(Snapshot& snapshot, const std::shared_ptr<Driver>& driver, CoreState& core) {
  const bool serves_others = core.options.serves_other_processes;
  if (!serves_others && has_other_requests(core)) snapshot.processes[{}].may_continue = true;
  for (LockWait& wait : list_lock_waits(core)) {
    WaitingProcess& process =
        snapshot.processes[{serves_others ? driver.get() : nullptr, wait.process_id}];
    const std::optional<TimePoint> start_time = wait.unbounded_start_time;
    snapshot.has_unbounded_wait |= start_time.has_value();
    // A caller whose process is unknown has the ID of the process that serves it.
    process.may_continue |= !start_time || wait.process_id == core.options.process_id;
    process.latest_start_time =
        std::max(process.latest_start_time, start_time.value_or(TimePoint{}));
    process.waits.emplace_back(driver, std::move(wait));
    ++snapshot.wait_count;
  }
}

Snapshot take_snapshot() {
  Snapshot snapshot;
  uint64_t finished_call_count = 0;
  for (const std::shared_ptr<Driver>& driver : list_drivers()) {
    finished_call_count += driver->get_finished_call_count();
    driver->visit_cores([&](CoreState& core) { add_waits(snapshot, driver, core); });
    for (const pid_t thread_id : driver->list_waiting_thread_ids()) {
      snapshot.waiting_thread_ids.insert(thread_id);
    }
    snapshot.started_call_count += driver->get_started_call_count();
  }
  // A thread in any other call looks in /proc like one that waits for a lock.
  if (snapshot.started_call_count - finished_call_count != snapshot.wait_count) {
    snapshot.processes[{}].may_continue = true;
  }
  return snapshot;
}

/// If all threads of this process wait, returns a number that changes when one of them has run.
/// A thread that has entered the library since `snapshot` counts as waiting, but its call changes
/// the next result, and the server needs two equal reports.
std::optional<uint64_t> examine_own_threads(const Snapshot& snapshot) {
  const std::vector<ThreadState> states = read_thread_states(getpid());
  Registry& registry = Registry::get_instance();
  const std::scoped_lock lock{registry.mutex};
  uint64_t switch_count = 0;
  for (const ThreadState& state : states) {
    if (state.thread_id == gettid() || registry.waiting_thread_ids.contains(state.thread_id) ||
        snapshot.waiting_thread_ids.contains(state.thread_id)) {
      continue;
    }
    if (!state.awaits_sibling) return std::nullopt;
    switch_count += state.switch_count;
  }
  return states.empty() ? std::nullopt : std::optional{switch_count + snapshot.started_call_count};
}

bool has_shared_lock(uint32_t process_id) {
  Registry& registry = Registry::get_instance();
  std::unique_lock lock{registry.mutex};
  const auto check = registry.shared_lock_check;
  lock.unlock();
  return check && check(process_id);
}

/// The same for another process, each of whose `wait_count` calls blocks one thread.
std::optional<uint64_t> examine_other_threads(uint32_t process_id, size_t wait_count) {
  uint64_t switch_count = 0;
  size_t calling_count = 0;
  for (const ThreadState& state : read_thread_states(static_cast<pid_t>(process_id))) {
    calling_count += state.awaits_sibling ? 0 : 1;
    switch_count += state.switch_count;
  }
  if (calling_count != wait_count || has_shared_lock(process_id)) return std::nullopt;
  return switch_count;
}

/// Calls `start(core, callback)` on one core of `driver`, and waits for the callback.
template <typename T>
Result<T> call_core(Driver& driver, uint32_t group_index, const auto& start) {
  return driver.call_uncounted<T>([&](TimePoint now, Callback<T> done) {
    driver.get_core(group_index).execute(now, [&](CoreState& core) {
      start(core, std::move(done));
    });
  });
}

void report_process(uint32_t process_id, const WaitingProcess& process, uint64_t switch_count) {
  nfs::ReportWaitsArgs report{.process_id = process_id, .wait_set_id = switch_count};
  for (const auto& entry : process.waits) {
    const LockWait& wait = entry.second;
    auto blockers = call_core<std::vector<nfs::ProcessName>>(
        *entry.first, wait.file.group_index,
        [&](CoreState& core, auto done) { list_blockers(core, wait, std::move(done)); });
    if (!blockers) return;
    // A served process that waits for itself uses an open file description lock, which it may share
    // with another process. Linux reports no deadlock for those either.
    if (process_id != 0) std::erase(*blockers, nfs::ProcessName{0, process_id});
    if (blockers->empty()) return;
    report.blockers.push_back(std::move(*blockers));
    report.wait_set_id = absl::HashOf(report.wait_set_id, wait.file.group_index, wait.serial);
  }
  report.wait_age_ms = (BootClock::now() - process.latest_start_time) / 1ms;
  const auto index = call_core<std::optional<uint32_t>>(
      *process.waits.front().first, 0,
      [&](CoreState& core, auto done) { report_waits(core, std::move(report), std::move(done)); });
  const size_t failed_index = index.value_or(std::nullopt).value_or(UINT32_MAX);
  if (failed_index >= process.waits.size()) return;
  const LockWait& wait = process.waits[failed_index].second;
  static_cast<void>(call_core<void>(*process.waits[failed_index].first, wait.file.group_index,
                                    [&](CoreState& core, const auto& done) {
                                      fail_deadlocked_wait(core, wait);
                                      done({});
                                    }));
}

/// Examines the processes that are due. Returns false if no call is left that could deadlock.
bool run_pass(std::map<ProcessKey, TimePoint>& examination_times) {
  Snapshot snapshot = take_snapshot();
  const TimePoint now = BootClock::now();
  std::erase_if(examination_times,
                [&](const auto& entry) { return !snapshot.processes.contains(entry.first); });
  for (auto& [key, process] : snapshot.processes) {
    const Duration age = now - process.latest_start_time;
    if (process.may_continue || age < kLongLockWait ||
        now < examination_times[key] + std::clamp(age / 4, kMinInterval, kMaxInterval)) {
      continue;
    }
    // A call changes its position in its file's lists with each poll.
    std::ranges::sort(process.waits, {}, [](const auto& entry) {
      return std::tuple{entry.first.get(), entry.second.file.group_index, entry.second.serial};
    });
    const std::optional<uint64_t> switch_count =
        key.first == nullptr ? examine_own_threads(snapshot)
                             : examine_other_threads(key.second, process.waits.size());
    examination_times[key] = now;
    if (switch_count) report_process(key.second, process, *switch_count);
  }
  return snapshot.has_unbounded_wait;
}

void run_detector_thread() {
  pthread_setname_np(pthread_self(), "rangefs-waits");
  Registry& registry = Registry::get_instance();
  std::map<ProcessKey, TimePoint> examination_times;
  while (true) {
    // First, so that the thread which started this one has gone back to sleep.
    std::this_thread::sleep_for(kMinInterval);
    const bool has_waits = run_pass(examination_times);
    const std::scoped_lock lock{registry.mutex};
    if (std::exchange(registry.is_pass_requested, false) || has_waits) continue;
    registry.is_thread_running = false;
    return;
  }
}

}  // namespace

uint64_t get_process_secret() {
  Registry& registry = Registry::get_instance();
  const std::scoped_lock lock{registry.mutex};
  if (registry.process_secret == 0) {
    std::random_device device;
    registry.process_secret = std::uniform_int_distribution<uint64_t>{1}(device);
  }
  return registry.process_secret;
}

void register_for_deadlock_detection(const std::shared_ptr<Driver>& driver) {
  Registry& registry = Registry::get_instance();
  const std::scoped_lock lock{registry.mutex};
  std::erase_if(registry.drivers, [](const auto& weak) { return weak.expired(); });
  registry.drivers.push_back(driver);
}

void set_shared_lock_check(std::function<bool(uint32_t)> check) {
  Registry& registry = Registry::get_instance();
  const std::scoped_lock lock{registry.mutex};
  registry.shared_lock_check = std::move(check);
}

void start_deadlock_detection() {
  Registry& registry = Registry::get_instance();
  const std::scoped_lock lock{registry.mutex};
  registry.is_pass_requested = true;
  if (registry.is_thread_running) return;
  // After a failure, the next report of a long wait tries again.
  if (Result<std::thread> thread = start_thread(run_detector_thread)) {
    thread->detach();
    registry.is_thread_running = true;
  }
}

WaitingThreadScope::WaitingThreadScope() {
  Registry& registry = Registry::get_instance();
  const std::scoped_lock lock{registry.mutex};
  registry.waiting_thread_ids.insert(gettid());
}

WaitingThreadScope::~WaitingThreadScope() {
  Registry& registry = Registry::get_instance();
  const std::scoped_lock lock{registry.mutex};
  registry.waiting_thread_ids.erase(gettid());
}

}  // namespace rangefs::client
