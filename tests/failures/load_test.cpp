// The failures that need load, at a hundredth of the full size. The load generator checks each
// run's history for overlapping locks, lost locks and lost updates, and audits every held lock.

#include "failures/failure_fixture.h"

namespace rangefs {
namespace {

using Json = nlohmann::json;

Json run_workload(const std::string& name, const char* scale,
                  std::initializer_list<const char*> settings) {
  const TemporaryDirectory directory;
  std::vector<std::string> arguments{get_program_path("rangefs-load"),
                                     "run",
                                     RANGEFS_WORKLOAD_DIRECTORY "/" + name + ".toml",
                                     "--quiet",
                                     "--scale",
                                     scale,
                                     "--output",
                                     directory.get_path("run")};
  for (const char* setting : settings) arguments.insert(arguments.end(), {"--set", setting});
  const CommandResult result = run_command(arguments, 5 * kTestTimeout);
  if (result.exit_code != 0) throw std::runtime_error(result.output);
  return Json::parse(read_text_file(directory.get_path("run/summary.json")));
}

TEST(FailureUnderLoadTest, RecallsThatOvertakeTheirGrantsCauseNoOverlap) {
  const Json summary = run_workload("grant-recall-race", "0.1",
                                    {"duration_seconds=4", "throughput.operations_per_second=300"});
  EXPECT_GT(summary["counters"]["recall_races"], 0);
  EXPECT_GT(summary["history"]["updates"], 0);
}

TEST(FailureUnderLoadTest, StoppedHoldersDelayOnlyTheirOwnFiles) {
  const Json summary = run_workload(
      "close", "0.01",
      {"duration_seconds=11", "close.start_seconds=1", "close.duration_seconds=9",
       "close.batch_interface=library", "close.threads=32", "desktops.locks_per_second=20",
       "desktops.slow_fraction=0.1", "desktops.paused_fraction=0.1",
       "desktops.non_reading_fraction=0.1", "desktops.pause_seconds=8"});
  EXPECT_EQ(summary["counters"]["lost_locks"], 0);
  // An order, not a speed: the last responsive file is handed over before the typical stopped one.
  const Json& waits = summary["handoff"]["waits"];
  EXPECT_LT(waits.at("responsive").at("max_ms"), waits.at("paused").at("p50_ms"));
  EXPECT_LT(waits.at("responsive").at("max_ms"), waits.at("non_reading").at("p50_ms"));
}

TEST(FailureUnderLoadTest, KillsDuringHandoffAndDuringGraceLoseNoLock) {
  // Paused desktops cannot reclaim, so the second and third kills fall inside a grace period.
  const Json summary =
      run_workload("restart", "0.01",
                   {"duration_seconds=7", "close.duration_seconds=5",
                    "close.batch_interface=library", "desktops.paused_fraction=0.1",
                    "desktops.pause_seconds=2", "server.kill_at_seconds=[1.5,2,2.05,5]"});
  const Json& counters = summary["counters"];
  EXPECT_EQ(summary["restarts"].size(), 4);
  EXPECT_EQ(counters["lost_locks"], 0);
  EXPECT_GE(counters["reclaimed_locks"], counters.at("held_locks"));
}

}  // namespace
}  // namespace rangefs
