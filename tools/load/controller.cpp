#include "load/controller.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <future>
#include <thread>

#include "admin/admin_client.h"
#include "load/deployment.h"
#include "load/network_echo.h"
#include "load/usage.h"
#include "load/worker.h"

namespace rangefs::load {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// A slow desktop runs for this long between two stops.
constexpr milliseconds kSlowRunTime{20};
constexpr uint32_t kMaxPopulatorCount = 48;

/// From this machine's BootClock to the Unix time that all machines of the run share.
Duration measure_unix_offset(const RunOptions& options) {
  if (!options.clock_server.empty()) return measure_clock_offset(options.clock_server);
  return std::chrono::system_clock::now().time_since_epoch() - BootClock::now().time_since_epoch();
}

/// Machines restored from one snapshot have the same boot ID, so the part is included.
uint64_t get_clock_id(uint32_t part) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return std::hash<std::string>{}(boot_id) + part;
}

/// The same on every machine of a run.
std::string make_run_name(const RunOptions& options) {
  if (options.part_count > 1) return fmt::format("load-{:.0f}", options.start_at_unix_seconds);
  return fmt::format("load-{}-{}", std::time(nullptr), getpid());
}

/// Runs that keep their data share a directory if their files have the same layout.
std::string make_directory_name(const Workload& workload, const RunOptions& options) {
  if (options.data_directory.empty() && !options.reuses_files) return make_run_name(options);
  return fmt::format("load-{}x{}mib-{}kib", workload.files.count, workload.files.size_mib,
                     workload.files.data_kib);
}

/// Throws if the run is interrupted.
void sleep_for(Duration duration) {
  wait_until([] { return false; }, duration, milliseconds{100});
}

class Controller {
 public:
  Controller(const Workload& workload, const RunOptions& options)
      : workload_(workload),
        options_(options),
        plan_(workload, make_directory_name(workload, options)),
        processes_(plan_.get_processes(options.part, options.part_count)),
        shared_(workload.duration, plan_.get_arrivals().size()),
        deployment_(options, workload) {}

  ~Controller() {
    for (const Child& worker : workers_) worker.send_signal(SIGKILL);
    // A worker that is blocked in the mount exits only after the mount process does.
    deployment_.stop_mounts();
  }

  Measurement run() {
    set_up();
    run_schedule();
    wait_for_workers("finishing", shared_.get_totals().finished_count);
    run_audit();
    context_->exit_gate.open();
    wait_for_exits("writing histories", workers_);
    Measurement measurement = collect_measurement(plan_, shared_, options_.part_count);
    measurement.restarts = restarts_;
    measurement.usage = compute_usage(usage_totals_);
    return measurement;
  }

 private:
  /// The desktops' files are populated and audited through the library, also if they use mounts.
  [[nodiscard]] bool uses_interface(Interface interface) const {
    return std::ranges::any_of(processes_, [&](const Process& process) {
      return interface ==
             (process.role == Role::kDesktop ? Interface::kLibrary : process.interface);
    });
  }

  [[nodiscard]] Interface get_audit_interface() const {
    if (uses_interface(Interface::kLibrary)) return Interface::kLibrary;
    return uses_interface(Interface::kWire) ? Interface::kWire : Interface::kMount;
  }

  void set_up() {
    deployment_.start(uses_interface(Interface::kLibrary) || uses_interface(Interface::kWire),
                      uses_interface(Interface::kMount));
    context_.emplace(RunContext{
        .plan = plan_,
        .shared = shared_,
        .client_options = {.addresses = deployment_.get_addresses(),
                           .use_delegations = workload_.use_delegations,
                           .connect_timeout = seconds{30}},
        .mount_directory = deployment_.get_mount_directory(),
        .history_directory = options_.output_directory / "history",
        .history_header = {.clock_id = get_clock_id(options_.part),
                           .unix_offset = measure_unix_offset(options_).count(),
                           .may_lose_locks = options_.allows_lock_loss},
        .run_id = static_cast<uint32_t>(std::hash<std::string>{}(make_run_name(options_))) | 1,
        .part = options_.part,
        .part_count = options_.part_count,
        .auditor_count = std::clamp<uint32_t>(processes_.size() / 8, 1, kMaxAuditorCount)});
    if (!options_.tls.ca_file.empty()) context_->client_options.tls = options_.tls;
    std::filesystem::create_directory(context_->history_directory);

    std::deque<Child> creators;
    creators.emplace_back(options_.client_cpus, [this] {
      create_directories(get_audit_interface());
      if (uses_interface(Interface::kMount)) create_directories(Interface::kMount);
    });
    wait_for_exits("creating directories", creators);
    populate_files();
    for (const Process& process : processes_) {
      start_process(process, workers_);
      sleep_for(convert_from_seconds(options_.ramp_seconds) / processes_.size());
    }
    wait_for_workers("setting up", shared_.get_totals().ready_count);
    deployment_.sync_data();
    if (workload_.server.snapshots > 0) deployment_.evict_data();
    if (workload_.server.runs_backup) deployment_.start_backup();
  }

  void populate_files() {
    const uint32_t count = std::min(workload_.desktops.count, kMaxPopulatorCount);
    std::deque<Child> populators;
    for (uint32_t index = 0; index < count; ++index) {
      start_process({Role::kPopulator, options_.part * count + index}, populators);
    }
    const uint32_t file_count = workload_.files.count;
    SharedState::Totals& totals = shared_.get_totals();
    wait_for_stage("populating", file_count, "files", [&] {
      const uint32_t next_file = totals.next_unpopulated_file;
      return count_running(populators) == 0 ? 0 : file_count - std::min(next_file, file_count);
    });
    const uint64_t update_count = uint64_t{file_count} * workload_.files.aging_updates;
    wait_for_stage("aging", update_count, "updates", [&] {
      return count_running(populators) == 0 ? 0 : update_count - totals.aging_update_count;
    });
    const Workload::Server& server = workload_.server;
    wait_for_stage("taking snapshots", server.snapshots, "snapshots", [&] {
      if (totals.snapshot_count < server.snapshots &&
          (count_running(populators) == 0 ||
           totals.snapshot_count < totals.rewrite_count / server.updates_per_snapshot)) {
        const AdminResult result =
            call_admin_command(deployment_.get_data_directory(), "create-snapshot",
                               {{"name", std::to_string(totals.snapshot_count)}});
        if (!result) throw std::runtime_error(result.error());
        ++totals.snapshot_count;
      }
      return server.snapshots - totals.snapshot_count;
    });
    wait_for_exits("populating", populators);
    if (server.snapshots > 0) deployment_.restart_with_scrub();
  }

  void create_directories(Interface interface) const {
    const auto ledger = connect_ledger(*context_, interface);
    for (const std::string& path : plan_.get_directories()) {
      Outcome<void> result = ledger->create_directory(path);
      const Workload::Files& files = plan_.get_workload().files;
      if (result && interface == Interface::kLibrary && files.needs_permissions()) {
        result = ledger->set_permissions(path, files);
      }
      if (!result) {
        throw std::runtime_error(fmt::format("cannot create {}: {}", path, result.error().message));
      }
    }
  }

  void start_process(const Process& process, std::deque<Child>& children) {
    const bool is_mounted = process.interface == Interface::kMount;
    const bool has_private_mount = is_mounted && process.role == Role::kDesktop;
    const bool uses_mount_cpus = is_mounted && !has_private_mount && !options_.mount_cpus.empty();
    const std::string mount_directory =
        has_private_mount ? deployment_.start_private_mount() : context_->mount_directory;
    children.emplace_back(uses_mount_cpus ? options_.mount_cpus : options_.client_cpus, [&] {
      if (options_.spins_client_cpus && !uses_mount_cpus) disable_preemption();
      context_->mount_directory = mount_directory;
      run_process(*context_, process);
    });
  }

  [[nodiscard]] TimePoint choose_start_time() const {
    if (options_.start_at_unix_seconds == 0) {
      return BootClock::now() + milliseconds{100} +
             std::chrono::microseconds{200} * workers_.size();
    }
    Duration unix_time = convert_from_seconds(options_.start_at_unix_seconds);
    if (!options_.clock_server.empty()) {
      const Duration ready_time =
          wait_for_parts(options_.clock_server, context_->run_id, options_.part,
                         options_.part_count, options_.timeout);
      unix_time =
          std::max<Duration>(unix_time, std::chrono::ceil<seconds>(ready_time) + seconds{1});
    }
    const TimePoint start_time{unix_time - Duration{context_->history_header.unix_offset}};
    if (const TimePoint now = BootClock::now(); start_time < now) {
      throw std::runtime_error(fmt::format("set-up ended {:.1f} s after --start-at",
                                           convert_to_seconds(now - start_time)));
    }
    return start_time;
  }

  void run_schedule() {
    const auto spinners =
        start_spinners(options_.spins_client_cpus ? options_.client_cpus : std::vector<int>{});
    // Each second's sampling visits every process, which must not preempt the server or the mount.
    if (!options_.server_cpus.empty()) set_affinity(options_.client_cpus);
    start_time_ = choose_start_time();
    shared_.get_totals().start_time = start_time_;
    context_->start_gate.open();

    std::multimap<Duration, std::function<void()>> events;
    events.emplace(Duration{}, [this] {
      sample_usage();
      print_progress("started");
    });
    for (Duration time = seconds{1}; time <= workload_.duration; time += seconds{1}) {
      events.emplace(time, [this, time] { report_second(time); });
    }
    for (const Duration time : workload_.server.kill_times) {
      events.emplace(time, [this] {
        restarts_.push_back({.killed_at = get_seconds()});
        deployment_.kill_server();
      });
      events.emplace(time + workload_.server.downtime, [this] {
        restarts_.back().started_at = get_seconds();
        deployment_.start_server();
      });
    }
    schedule_stops(events);
    events.emplace(workload_.duration, [] {});
    for (const auto& [time, handle_event] : events) {
      sleep_for(start_time_ + time - BootClock::now());
      handle_event();
    }
    usage_sampling_.get();
  }

  void schedule_stops(std::multimap<Duration, std::function<void()>>& events) {
    const auto add_stop = [&](const Child& worker, Duration time, Duration length) {
      events.emplace(time, [&worker] { worker.send_signal(SIGSTOP); });
      events.emplace(time + length, [&worker] { worker.send_signal(SIGCONT); });
    };
    const Duration slow_period = workload_.desktops.slow_stop + kSlowRunTime;
    const Duration close_end = workload_.close.start + workload_.close.duration;
    Random random(workload_.seed, 0);
    for (size_t index = 0; index < processes_.size(); ++index) {
      if (processes_[index].role != Role::kDesktop) continue;
      const Holder holder = plan_.get_holder(processes_[index].index);
      if (holder == Holder::kPaused || holder == Holder::kLatePaused) {
        add_stop(workers_[index], plan_.get_pause(holder).start, plan_.get_pause(holder).length);
      } else if (holder == Holder::kSlow) {
        for (Duration time = plan_.get_fault_start() + slow_period * random.draw_index(100) / 100;
             time < close_end; time += slow_period) {
          add_stop(workers_[index], time, workload_.desktops.slow_stop);
        }
      }
    }
  }

  void run_audit() {
    std::deque<Child> auditors;
    for (uint32_t index = 0; index < context_->auditor_count; ++index) {
      start_process(
          {Role::kAuditor, options_.part * kMaxAuditorCount + index, get_audit_interface()},
          auditors);
    }
    wait_for_exits("auditing", auditors);
  }

  [[nodiscard]] double get_seconds() const {
    return convert_to_seconds(BootClock::now() - start_time_);
  }

  /// Reads the usage on another thread, so that the schedule is not delayed, and prints it after
  /// `progress_text`.
  void sample_usage(const std::string& progress_text = {}) {
    UsageSources sources{.server_pid = deployment_.get_server_pid(),
                         .mount_pid = deployment_.get_mount_pid(),
                         .data_directory = deployment_.get_data_directory()};
    for (const Child& worker : workers_) sources.client_pids.push_back(worker.get_pid());
    if (usage_sampling_.valid()) usage_sampling_.get();
    usage_sampling_ = std::async(std::launch::async, [this, sources, progress_text] {
      usage_totals_.push_back(read_usage_totals(start_time_, sources));
      if (usage_totals_.size() < 2) return;
      const Usage usage = compute_usage(usage_totals_).back();
      print_progress(fmt::format("{}  cores: server {:.1f}, mount {:.1f}, machine {:.1f}",
                                 progress_text, usage.server_cores, usage.mount_cores,
                                 usage.machine_cores));
    });
  }

  void report_second(Duration time) {
    count_running(workers_);
    std::string text = fmt::format("{:3} s", time / seconds{1});
    for (const auto& [metric, label] : {std::pair{Metric::kLocalLock, "local locks"},
                                        {Metric::kServerLock, "server locks"},
                                        {Metric::kHandoff, "handoffs"},
                                        {Metric::kScan, "scanned"},
                                        {Metric::kWrite, "updates"},
                                        {Metric::kOperation, "operations"}}) {
      uint64_t total = 0;
      const std::span<const IntervalSamples> intervals = shared_.get_samples(metric);
      for (const IntervalSamples& samples : intervals.first(intervals.size() - 1)) {
        total += samples.completed_count;
      }
      const uint64_t count = total - std::exchange(reported_counts_[metric], total);
      if (total > 0) text += fmt::format("  {:>7} {}", count, label);
    }
    sample_usage(text);
  }

  void print_progress(const std::string& text) const {
    if (!options_.is_quiet) fmt::print(stderr, "{}\n", text);
  }

  /// Throws if any process has failed.
  size_t count_running(std::deque<Child>& children) {
    deployment_.check_processes();
    size_t running_count = 0;
    for (Child& child : children) {
      const std::optional<int> exit_code = child.poll_exit();
      if (exit_code.value_or(0) != 0) {
        throw std::runtime_error(
            fmt::format("client process {} exited with status {}", child.get_pid(), *exit_code));
      }
      running_count += exit_code ? 0 : 1;
    }
    return running_count;
  }

  /// Throws if `count_remaining` does not decrease for `options_.timeout`.
  void wait_for_stage(std::string_view stage, size_t total_count, std::string_view unit,
                      const std::function<size_t()>& count_remaining) {
    TimePoint deadline{};
    size_t lowest_count = SIZE_MAX;
    while (!wait_until([&] { return count_remaining() == 0; }, seconds{1}, milliseconds{25})) {
      const size_t count = count_remaining();
      if (count < lowest_count) {
        lowest_count = count;
        deadline = BootClock::now() + options_.timeout;
      }
      const std::string text =
          fmt::format("{}: {} of {} {} remain", stage, count, total_count, unit);
      if (BootClock::now() > deadline) throw std::runtime_error("timed out " + text);
      print_progress(text);
    }
  }

  void wait_for_workers(std::string_view stage, const std::atomic<uint32_t>& done_count) {
    wait_for_stage(stage, workers_.size(), "processes",
                   [&] { return count_running(workers_) - done_count; });
  }

  void wait_for_exits(std::string_view stage, std::deque<Child>& children) {
    wait_for_stage(stage, children.size(), "processes", [&] { return count_running(children); });
  }

  const Workload& workload_;
  const RunOptions& options_;
  Plan plan_;
  std::vector<Process> processes_;
  SharedState shared_;
  Deployment deployment_;
  std::optional<RunContext> context_;
  /// Indexed like `processes_`.
  std::deque<Child> workers_;
  TimePoint start_time_;
  std::vector<Usage> usage_totals_;
  std::future<void> usage_sampling_;  ///< Appends to `usage_totals_`.
  std::vector<Restart> restarts_;
  std::map<Metric, uint64_t> reported_counts_;
};

}  // namespace

Measurement run_workload(const Workload& workload, const RunOptions& options) {
  return Controller(workload, options).run();
}

}  // namespace rangefs::load
