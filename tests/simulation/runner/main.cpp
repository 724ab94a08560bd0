// Runs a range of seeds in a child process, so that an abort or a hang counts as one failed seed.

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/interprocess/anonymous_shared_memory.hpp>

#include "base/check.h"
#include "simulation/model/schedule.h"

namespace {

using namespace rangefs::simulation;

constexpr unsigned kSeedTimeoutSeconds = 300;

struct RunOptions {
  ScheduleOptions schedule;
  uint64_t count = 1;
  uint64_t max_failure_count = 20;
};

/// Shared with the child process, so that it survives an abort.
struct Progress {
  uint64_t finished_count = 0;
  uint64_t failure_count = 0;
};

bool is_finished(const RunOptions& options, const Progress& progress) {
  return progress.finished_count == options.count ||
         progress.failure_count == options.max_failure_count;
}

void finish_seed(const RunOptions& options, Progress& progress, const std::string& violation) {
  if (!violation.empty()) {
    fmt::print("seed {}: {}\n", options.schedule.seed + progress.finished_count, violation);
    ++progress.failure_count;
  }
  ++progress.finished_count;
}

void run_seeds(const RunOptions& options, Progress& progress) {
  std::map<std::string_view, uint64_t> totals;
  while (!is_finished(options, progress)) {
    alarm(kSeedTimeoutSeconds);
    ScheduleOptions schedule = options.schedule;
    schedule.seed += progress.finished_count;
    const ScheduleResult result = run_schedule(schedule);
    for (const auto& [name, count] : result.counters) totals[name] += count;
    finish_seed(options, progress, result.violation);
  }
  for (const auto& [name, count] : totals) fmt::print("{} {}\n", name, count);
}

int run_simulator(int argc, char** argv) {
  RunOptions options;
  CLI::App app{"Deterministic simulation of the rangefs server and client"};
  app.add_option("--seed", options.schedule.seed, "First seed");
  app.add_option("--count", options.count, "Number of consecutive seeds");
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds");
  app.add_flag("--group", options.schedule.is_group, "Simulate three replicas");
  app.add_flag("--trace", options.schedule.is_tracing, "Print every fault, call and message");
  app.add_option_function<std::vector<std::string>>(
         "--features",
         [&](const std::vector<std::string>& names) {
           for (size_t feature = 0; feature < kFeatureCount; ++feature) {
             options.schedule.allowed_features[feature] =
                 std::ranges::count(names, kFeatureNames[feature]) +
                     std::ranges::count(names, "all") >
                 0;
           }
         },
         "The parts of the workload that a seed may turn on")
      ->delimiter(',')
      ->check(CLI::IsMember(std::vector<std::string>{kFeatureNames.begin(), kFeatureNames.end()}) |
              CLI::IsMember({"all", "none"}));
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  const auto region = boost::interprocess::anonymous_shared_memory(sizeof(Progress));
  Progress& progress = *new (region.get_address()) Progress;
  while (!is_finished(options, progress)) {
    const pid_t child = fork();
    RANGEFS_CHECK(child >= 0);
    if (child == 0) {
      run_seeds(options, progress);
      return 0;
    }
    int status = 0;
    RANGEFS_CHECK(waitpid(child, &status, 0) == child);
    if (status == 0) continue;
    if (is_finished(options, progress)) return 1;
    finish_seed(options, progress, fmt::format("the process ended with wait status {}", status));
  }
  fmt::print("schedules {}\nfailures {}\n", progress.finished_count, progress.failure_count);
  return progress.failure_count == 0 ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run_simulator(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
