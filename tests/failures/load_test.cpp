// The failures that need load, at a hundredth of the full size. The load generator checks each
// run's history for overlapping locks, lost locks and lost updates, and audits every held lock.

#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <future>
#include <random>
#include <regex>

#include "admin/admin_client.h"
#include "failures/failure_fixture.h"

namespace rangefs {
namespace {

using Json = nlohmann::json;

Json run_workload(const std::string& name, const char* scale,
                  const std::vector<std::string>& settings,
                  const std::string& server_addresses = {}) {
  const TemporaryDirectory directory;
  std::vector<std::string> arguments{get_program_path("rangefs-load"),
                                     "run",
                                     RANGEFS_WORKLOAD_DIRECTORY "/" + name + ".toml",
                                     "--quiet",
                                     "--set=files.data_kib=64",
                                     "--scale",
                                     scale,
                                     "--output",
                                     directory.get_path("run")};
  if (!server_addresses.empty()) arguments.insert(arguments.end(), {"--server", server_addresses});
  for (const std::string& setting : settings) arguments.insert(arguments.end(), {"--set", setting});
  const CommandResult result = run_command(arguments, 5 * kTestTimeout);
  if (result.exit_code != 0) throw std::runtime_error(result.output);
  return Json::parse(read_text_file(directory.get_path("run/summary.json")));
}

TEST(FailureUnderLoadTest, RecallsThatOvertakeTheirGrantsCauseNoOverlap) {
  const Json summary = run_workload("grant-recall-race", "0.01",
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
  const Json summary = run_workload(
      "restart", "0.01",
      {"duration_seconds=7", "close.duration_seconds=5", "desktops.locks_per_second=10",
       "desktops.burst=1", "close.batch_interface=library", "desktops.paused_fraction=0.1",
       "desktops.pause_seconds=2", "server.kill_at_seconds=[1.5,2,2.05,5]"});
  const Json& counters = summary["counters"];
  EXPECT_EQ(summary["restarts"].size(), 4);
  EXPECT_EQ(counters["lost_locks"], 0);
  EXPECT_GE(counters["reclaimed_locks"], counters.at("held_locks"));
}

/// etcd and the members that are running.
std::vector<pid_t> list_children(pid_t parent) {
  std::ifstream file{fmt::format("/proc/{0}/task/{0}/children", parent)};
  return {std::istream_iterator<pid_t>{file}, {}};
}

bool is_primary(pid_t pid, const std::filesystem::path& group_directory) {
  std::ifstream command_line{fmt::format("/proc/{}/cmdline", pid)};
  constexpr std::string_view kOption = "--node=";
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    if (!argument.starts_with(kOption)) continue;
    const auto status =
        call_admin_command(group_directory / argument.substr(kOption.size()), "status");
    return status && status->at("state") != "standby";
  }
  return false;
}

/// Kills, terminates or pauses one member, or pauses etcd. The launcher restarts members.
void inject_random_fault(pid_t launcher, const std::filesystem::path& group_directory,
                         std::mt19937& random) {
  const std::vector<pid_t> children = list_children(launcher);
  if (children.empty()) return;
  pid_t pid = children[random() % children.size()];
  for (const pid_t child : children) {
    if (random() % 2 == 0 && is_primary(child, group_directory)) pid = child;
  }
  std::string name;
  std::ifstream{fmt::format("/proc/{}/comm", pid)} >> name;
  const std::array signals{SIGSTOP, SIGKILL, SIGTERM};
  const int signal_number = name == "rangefs" ? signals[random() % signals.size()] : SIGSTOP;
  const std::chrono::milliseconds duration{random() % 2500};
  fmt::print("signal {} to {} {}, then {} ms\n", signal_number, name, pid, duration.count());
  kill(pid, signal_number);
  std::this_thread::sleep_for(duration);
  if (signal_number == SIGSTOP) kill(pid, SIGCONT);
}

// --gtest_random_seed selects other faults.
TEST(FailureUnderLoadTest, RandomFaultsInAGroupLoseNoLockOrUpdate) {
  const TemporaryDirectory directory;
  ChildProcess launcher{{get_program_path(), "local-group", "--dir", directory.get_path("group"),
                         "--port=0", "--", "--no-root-squash", "--threads=2", "--log-size-mib=16"}};
  std::string addresses;
  ASSERT_TRUE(wait_until([&] {
    const std::string output = launcher.get_output();
    std::smatch match;
    if (std::regex_search(output, match, std::regex{"listening on (\\S+,\\S+)\n"}))
      addresses = match[1];
    return !addresses.empty();
  })) << launcher.get_output();

  auto run = std::async(std::launch::async, [&] {
    return run_workload("close", "0.01",
                        {"duration_seconds=16", "close.start_seconds=1", "close.arrival_seconds=8",
                         "close.duration_seconds=14", "close.batch_interface=library",
                         "desktops.locks_per_second=20"},
                        addresses);
  });
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  const TimePoint end_time = BootClock::now() + std::chrono::seconds{16};
  while (run.wait_for(std::chrono::milliseconds{random() % 1500}) == std::future_status::timeout) {
    if (BootClock::now() < end_time)
      inject_random_fault(launcher.get_pid(), directory.get_path("group"), random);
  }
  const Json summary = run.get();
  fmt::print("{}\n", summary["counters"].dump());
  EXPECT_EQ(summary["counters"]["lost_locks"], 0);
  EXPECT_GT(summary["history"]["updates"], 0);
  launcher.send_signal(SIGTERM);
  launcher.wait_for_exit();
}

}  // namespace
}  // namespace rangefs
