// Small runs of rangefs-load with real processes. No test asserts a latency.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/certificates.h"
#include "support/child_process.h"
#include "support/server_process.h"

namespace rangefs::load {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using Arguments = std::vector<std::string>;

Arguments operator+(Arguments left, const Arguments& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

/// 9 desktops, 120 files, 60 of them contended, and 450 held locks.
Arguments make_close_arguments(const std::string& scale = "0.003") {
  return {"--scale=" + scale,
          "--set=files.data_kib=64",
          "--set=duration_seconds=2.5",
          "--set=close.clerks=2",
          "--set=close.batch_interface=library",
          "--set=close.start_seconds=0.5",
          "--set=close.arrival_seconds=0.5",
          "--set=close.duration_seconds=1.5",
          "--set=desktops.pause_seconds=0.7",
          "--set=desktops.late_pause_delay_seconds=0.8",
          "--set=desktops.late_pause_seconds=0.5"};
}

class RunTest : public ::testing::Test {
 protected:
  [[nodiscard]] Arguments make_command(const std::string& workload,
                                       const std::string& output = "output") const {
    return {get_program_path("rangefs-load"), "run",
            fmt::format("{}/{}.toml", WORKLOAD_DIRECTORY, workload),
            "--output=" + directory_.get_path(output), "--quiet"};
  }

  json run_workload(const std::string& workload, const Arguments& arguments,
                    int expected_exit_code = 0) {
    const CommandResult result =
        run_command(make_command(workload) + arguments + Arguments{"--server-argument=--threads=2"},
                    std::chrono::minutes{5});
    EXPECT_EQ(result.exit_code, expected_exit_code) << result.output;
    return read_summary();
  }

  [[nodiscard]] json read_summary() const {
    return json::parse(read_text_file(directory_.get_path("output/summary.json")));
  }

  TemporaryDirectory directory_;
};

TEST_F(RunTest, NormalDaySendsNoLockMessage) {
  json summary = run_workload(
      "normal-day", {"--scale=0.003", "--set=duration_seconds=1", "--set=files.data_kib=256"});
  EXPECT_LT(summary["requests_per_operation"]["measured"]["above_writes_and_cold_reads"], 0.05);
  EXPECT_EQ(summary["phases"]["measured"]["metrics"]["desktop_operation"]["count"], 9 * 200);
  EXPECT_EQ(summary["counters"]["lock_messages"], 0);
  EXPECT_EQ(summary["counters"]["delegated_at_end"], 120);
  EXPECT_GT(summary["history"]["client_granted_holds"], 450);
  EXPECT_EQ(summary["counters"]["denied_probes"], 450);
}

TEST_F(RunTest, CloseHandsOverEveryContendedFile) {
  Arguments arguments = make_close_arguments();
  const bool has_fuse = access("/dev/fuse", W_OK) == 0;
  if (has_fuse) arguments.emplace_back("--set=close.batch_interface=mount");
  json summary = run_workload("close", arguments);
  int handoff_count = 0;
  for (const char* holder : {"responsive", "slow", "paused", "non_reading", "late_paused"}) {
    handoff_count += summary["handoff"]["waits"][holder]["count"].get<int>();
  }
  EXPECT_EQ(handoff_count, 60);
  EXPECT_GE(summary["counters"]["recalls"], 1);
  EXPECT_EQ(summary["history"]["server_local_holds"] > 0, has_fuse);
  EXPECT_GE(summary["history"]["updates"], 60);
}

TEST_F(RunTest, ReportsOneCallbackForEachHandoff) {
  json summary = run_workload(
      "close",
      {"--scale=0.003", "--set=files.data_kib=64", "--set=duration_seconds=6",
       "--set=desktops.locks_per_second=0", "--set=close.batch_interface=library",
       "--set=close.start_seconds=2", "--set=close.duration_seconds=3",
       "--set=close.clerk_updates_per_second=0", "--set=close.batch_updates_per_second=0"});
  const json& cost = summary["cost"]["handoff_in_whole_run"];
  EXPECT_NEAR(cost["callbacks"], 1, 0.2);
  EXPECT_GE(cost["messages"], 5);
}

TEST_F(RunTest, RestartLosesNoLock) {
  json summary =
      run_workload("close", make_close_arguments() + Arguments{"--set=server.kill_at_seconds=[1]"});
  EXPECT_EQ(summary["restarts"].size(), 1);
  EXPECT_GE(summary["counters"]["denied_probes"], 450);
}

TEST_F(RunTest, ReusesPopulatedFilesAndTheirUpdatedRecords) {
  const Arguments arguments = {"--scale=0.001", "--set=duration_seconds=0.5",
                               "--set=files.data_kib=16", "--set=desktops.update_fraction=0.5",
                               "--data-dir=" + directory_.get_path("data")};
  for (int run = 0; run < 2; ++run) {
    // A slow host starts only some of the 300 operations of a run.
    int update_count = 0;
    for (int part_count = 0; part_count < 10 && update_count <= 100; ++part_count) {
      std::filesystem::remove_all(directory_.get_path("output"));
      update_count += run_workload("normal-day", arguments)["history"]["updates"].get<int>();
    }
    EXPECT_GT(update_count, 100);
  }
}

TEST_F(RunTest, SamplesEveryOperationOfAnOverloadedDesktop) {
  json summary =
      run_workload("normal-day",
                   {"--scale=0.0001", "--set=duration_seconds=0.5", "--set=files.data_kib=16",
                    "--set=desktops.update_fraction=1", "--set=desktops.locks_per_second=1000000"});
  EXPECT_GT(summary["counters"]["unstarted_operations"], 0);
  const json& operations = summary["phases"]["measured"]["metrics"]["desktop_operation"];
  EXPECT_EQ(operations["count"], 500'000);
  EXPECT_GE(operations["max_ms"], 1000);
}

TEST_F(RunTest, TwoDesktopsReadEachOthersUpdates) {
  const CommandResult result =
      run_command(make_command("two-desktops") +
                      Arguments{"--scale=0.007", "--set=duration_seconds=1",
                                "--set=files.data_kib=8", "--set=desktops.update_fraction=0.5"},
                  std::chrono::minutes{5});
  EXPECT_EQ(result.exit_code, 0) << result.output;
  EXPECT_THAT(result.output, ::testing::ContainsRegex("[1-9][0-9]+ reads of another owner"));
}

TEST_F(RunTest, DesktopsOnTheirOwnMountsWorkThroughAScanningClose) {
  if (access("/dev/fuse", W_OK) != 0) GTEST_SKIP() << "/dev/fuse is not writable";
  json summary =
      run_workload("close-mounts", make_close_arguments("0.02") +
                                       Arguments{"--set=close.scan_records_per_second=100"});
  EXPECT_EQ(summary["handoff"]["waits"]["responsive"]["count"], 13);
  EXPECT_GT(summary["phases"]["close"]["metrics"]["batch_scan"]["count"], 0);
  EXPECT_EQ(summary["history"]["client_granted_holds"], 0);
}

TEST_F(RunTest, RacingRangesLoseNoUpdate) {
  json summary = run_workload(
      "range-recall-race",
      {"--set=duration_seconds=2", "--set=throughput.library_processes=6",
       "--set=throughput.operations_per_second=300", "--set=throughput.files_per_process=64"});
  EXPECT_GT(summary["counters"]["range_grants"], 0);
  EXPECT_GT(summary["history"]["updates"], 0);
}

TEST_F(RunTest, InterfacesShareOneArbiter) {
  json summary = run_workload("durable-updates",
                              {"--set=duration_seconds=1.5", "--set=throughput.library_processes=2",
                               "--set=throughput.wire_processes=2", "--set=throughput.file_count=1",
                               "--set=files.size_mib=1"});
  EXPECT_GT(summary["history"]["updates"], 0);
  EXPECT_GT(summary["counters"]["audited_records"], 0);
}

TEST_F(RunTest, RacingOpensLoseNoUpdate) {
  json summary = run_workload("grant-recall-race",
                              {"--set=duration_seconds=2", "--set=throughput.library_processes=4",
                               "--set=throughput.operations_per_second=400"});
  EXPECT_GT(summary["counters"]["delegations"], 0);
  EXPECT_GT(summary["history"]["updates"], 0);
}

// A misconfigured deployment: the "mount" is a plain directory, so its users and the server's
// clients have different arbiters and different data.
TEST_F(RunTest, CheckerRejectsRunWithTwoArbiters) {
  const TemporaryDirectory plain_directory;
  json summary = run_workload(
      "durable-updates",
      {"--mount", plain_directory.get_path(), "--set=duration_seconds=4", "--set=files.size_mib=1",
       "--set=files.record_skew=0.99", "--set=throughput.library_processes=4",
       "--set=throughput.mount_processes=4", "--set=throughput.file_count=1"},
      1);
  EXPECT_GT(summary["history"]["overlaps"], 0);
  EXPECT_GT(summary["history"]["lost_updates"], 0);
  EXPECT_FALSE(summary.contains("phases"));

  const CommandResult check =
      run_command({get_program_path("rangefs-history"), directory_.get_path("output")});
  EXPECT_EQ(check.exit_code, 1);
  EXPECT_THAT(check.output, HasSubstr("FAIL"));
}

TEST_F(RunTest, MergesPartsOfOneRun) {
  const ServerProcess server;
  const ReservedPort echo_port;
  const std::string echo_address = echo_port.get_address();
  const Arguments echo_command = {get_program_path("rangefs-load"), "echo", "127.0.0.1",
                                  "--port=" + echo_address.substr(echo_address.find(':') + 1)};
  const ChildProcess echo_server(echo_command + Arguments{"--listen"});
  ASSERT_TRUE(wait_until(
      [&] { return run_command(echo_command + Arguments{"--seconds=0.2"}).exit_code == 0; }));
  const CommandResult echo = run_command(echo_command + Arguments{"--seconds=1", "--rate=100"});
  EXPECT_LT(nlohmann::json::parse(echo.output)["round_trips_per_second"], 200);

  // The start time passes during the set-up, so the parts must wait for each other.
  const Arguments arguments =
      make_close_arguments() + Arguments{"--parts=2", "--clock-server=" + echo_address,
                                         "--server=" + server.get_address(),
                                         fmt::format("--start-at={}", std::time(nullptr))};
  ChildProcess first(make_command("close") + arguments);
  ChildProcess second(make_command("close", "second") + arguments + Arguments{"--part=1"});
  ASSERT_EQ(first.wait_for_exit(std::chrono::minutes{5}), 0) << first.get_output();
  ASSERT_EQ(second.wait_for_exit(std::chrono::minutes{5}), 0) << second.get_output();

  const Arguments report = {get_program_path("rangefs-load"), "report",
                            directory_.get_path("output")};
  EXPECT_THAT(run_command(report).output, HasSubstr("the run has 2 parts"));
  const CommandResult result = run_command(report + Arguments{directory_.get_path("second")});
  EXPECT_EQ(result.exit_code, 0) << result.output;
  EXPECT_THAT(result.output, HasSubstr("2 clocks"));
  EXPECT_EQ(read_summary()["counters"]["held_locks"], 450);
}

TEST_F(RunTest, ReusesFilesOnRunningServer) {
  const ServerProcess server;
  const Arguments arguments =
      make_close_arguments() + Arguments{"--reuse-files", "--server=" + server.get_address()};
  for (const char* output : {"first", "output"}) {
    const CommandResult result =
        run_command(make_command("close", output) + arguments, std::chrono::minutes{5});
    ASSERT_EQ(result.exit_code, 0) << result.output;
  }
  EXPECT_GT(read_summary()["history"]["updates"], 0);
}

TEST_F(RunTest, ARelayedDesktopVerifiesTheHostOfTheServer) {
  TestCertificateAuthority authority;
  const TlsFiles files = authority.issue_certificate("server", "DNS:localhost");
  const Arguments tls_arguments = {"--tls-ca=" + files.ca_file, "--tls-key=" + files.key_file,
                                   "--tls-certificate=" + files.certificate_file};
  const ServerProcess server({.extra_arguments = tls_arguments});
  const std::string address = server.get_address();
  const CommandResult result =
      run_command(make_command("close") + make_close_arguments() + tls_arguments +
                      Arguments{"--server=localhost" + address.substr(address.find(':')),
                                "--set=desktops.non_reading_fraction=0.3"},
                  std::chrono::minutes{5});
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_GT(read_summary()["handoff"]["waits"]["non_reading"]["count"], 0);
}

TEST_F(RunTest, KeepsExistingOutputDirectory) {
  std::filesystem::create_directories(directory_.get_path("output/data"));
  const CommandResult result = run_command(make_command("normal-day"));
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.output, HasSubstr("is not empty"));
  EXPECT_TRUE(std::filesystem::exists(directory_.get_path("output/data")));
}

}  // namespace
}  // namespace rangefs::load
