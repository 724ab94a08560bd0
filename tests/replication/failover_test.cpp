// Loss and replacement of the primary, with real processes and the client library.

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <csignal>
#include <regex>

#include "net/socket.h"
#include "net/stream.h"
#include "replication/ledger_clients.h"
#include "replication/test_group.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

constexpr uint64_t kLockCount = 100;

/// Holds 100 locks granted by the server and 100 granted under a delegation.
class LockHolder {
 public:
  explicit LockHolder(const std::vector<std::string>& addresses)
      : client_(connect_client(addresses)),
        files_{open_ledger(*client_, "arbitrated", false), open_ledger(*client_, "delegated")} {
    EXPECT_TRUE(wait_until([&] {
      get_value(files_[1].lock({.range = get_record_range(0)}));
      return files_[1].is_delegated();
    }));
    for (const client::File& file : files_) {
      for (uint64_t index = 0; index < kLockCount; ++index) {
        get_value(file.lock({.range = get_record_range(2 * index)}));
      }
      write_counter(file, 42);
    }
  }

  /// Another client gets the gaps between the locks, and none of the locked records.
  void expect_locks_are_held(const std::vector<std::string>& addresses) {
    const auto other_client = connect_client(addresses);
    for (const char* name : {"arbitrated", "delegated"}) {
      const client::File file = open_ledger(*other_client, name);
      for (uint64_t index = 0; index < kLockCount; ++index) {
        get_value(file.lock({.range = get_record_range(2 * index + 1), .timeout = kTestTimeout}));
        const auto result =
            file.lock({.range = get_record_range(2 * index), .timeout = client::kNoWait});
        ASSERT_FALSE(result) << name << " record " << 2 * index;
        EXPECT_THAT(result.error().code,
                    testing::AnyOf(client::ErrorCode::kWouldBlock, client::ErrorCode::kRetryLater));
      }
      EXPECT_EQ(read_counter(file), 42);
    }
    EXPECT_GE(client_->get_statistics().recovery_count, 1);
    EXPECT_EQ(client_->get_statistics().lost_lock_count, 0);
  }

 private:
  std::unique_ptr<client::Client> client_;
  std::array<client::File, 2> files_;
};

/// A connection that was established while its server was the primary.
class EarlierConnection {
 public:
  explicit EarlierConnection(const std::string& address)
      : stream_(connect_to(parse_endpoint(address).value(), kTestTimeout).value()) {
    send_null_call();
    EXPECT_TRUE(receive_reply());
  }

  void send_null_call() {
    const std::string call =
        absl::HexStringToBytes("80000028000000010000000000000002000186a300000004") +
        std::string(20, '\0');
    static_cast<void>(stream_.write_all(call, BootClock::now() + kTestTimeout));
  }
  /// False if the server closes the connection instead.
  bool receive_reply() {
    std::array<char, 28> reply{};
    const auto result = stream_.read_exactly(reply, BootClock::now() + kTestTimeout);
    EXPECT_TRUE(result || result.error().error_number != ETIMEDOUT);
    return result.has_value();
  }

 private:
  Stream stream_;
};

struct PrimaryFault {
  const char* name;
  bool is_killed = false;
  bool is_paused = false;
  bool cannot_send = false;
  bool cannot_receive = false;
  bool cannot_reach_etcd = false;
};

void PrintTo(const PrimaryFault& fault, std::ostream* output) { *output << fault.name; }

class FailoverTest : public testing::TestWithParam<PrimaryFault> {};

INSTANTIATE_TEST_SUITE_P(
    Faults, FailoverTest,
    testing::Values(PrimaryFault{.name = "KilledWithItsDisk", .is_killed = true},
                    PrimaryFault{.name = "Paused", .is_paused = true},
                    PrimaryFault{.name = "CannotSend", .cannot_send = true},
                    PrimaryFault{.name = "CannotReceive", .cannot_receive = true},
                    PrimaryFault{.name = "ReachableOnlyByClients",
                                 .cannot_send = true,
                                 .cannot_receive = true,
                                 .cannot_reach_etcd = true}));

TEST_P(FailoverTest, KeepsLocksAndWritesAndFencesThePreviousPrimary) {
  const PrimaryFault& fault = GetParam();
  TestGroup group;
  group.start_all();
  LockHolder holder(group.get_nfs_addresses());
  CounterWorkload workload(group.get_nfs_addresses());
  workload.wait_for_increments();
  const size_t primary = group.wait_until_in_sync();
  EarlierConnection connection(group.get_nfs_address(primary));

  if (fault.is_killed) {
    group.kill_member(primary);
    remove_all(group.get_data_directory(primary));
  }
  if (fault.is_paused) group.get_process(primary).pause();
  if (fault.cannot_reach_etcd) group.hold_etcd_traffic(primary);
  for (const size_t peer : {(primary + 1) % 3, (primary + 2) % 3}) {
    if (fault.cannot_send) group.hold_traffic(primary, peer);
    if (fault.cannot_receive) group.hold_traffic(peer, primary);
  }
  group.wait_for_primary(primary);
  connection.send_null_call();
  workload.wait_for_increments();
  holder.expect_locks_are_held(group.get_nfs_addresses());
  if (fault.is_paused) group.get_process(primary).resume();
  EXPECT_FALSE(connection.receive_reply());

  group.release_traffic();
  group.start_all();
  workload.wait_for_increments();
  workload.stop_and_verify();
}

TEST(DivergenceTest, APreviousPrimaryDropsItsUnreplicatedWriteWithoutASnapshot) {
  // The client of a Unix socket cannot resend its write to the next primary.
  const TemporaryDirectory directory;
  const auto get_socket_address = [&](size_t index) {
    return "unix:" + directory.get_path(TestGroup::get_name(index));
  };
  TestGroup group;
  for (size_t index = 0; index < TestGroup::kMemberCount; ++index) {
    group.extra_arguments = {"--listen=" + get_socket_address(index)};
    group.start_member(index);
  }
  const size_t primary = group.wait_until_in_sync();
  const auto client = connect_client({get_socket_address(primary)});
  const client::File file = open_ledger(*client, "ledger");
  write_counter(file, 1);
  const AdminJson position = group.get_status(primary)["members"][primary]["log_position"];
  for (const size_t peer : {(primary + 1) % 3, (primary + 2) % 3})
    group.hold_traffic(primary, peer);
  static constexpr uint64_t kUnreplicatedValue = 2;
  file.write_async(0, std::as_bytes(std::span(&kUnreplicatedValue, 1)), client::Stability::kStable,
                   [](const client::Result<void>& result) { EXPECT_FALSE(result); });
  ASSERT_TRUE(wait_until(
      [&] { return group.get_status(primary)["members"][primary]["log_position"] != position; }));
  group.wait_for_primary(primary);
  client->shut_down();

  const size_t output_size = group.get_process(primary).get_output().size();
  group.release_traffic();
  group.wait_until_in_sync();
  const std::string output = group.get_process(primary).get_output().substr(output_size);
  EXPECT_THAT(output, HasSubstr("discarded the uncommitted end of the log"));
  EXPECT_THAT(output, testing::Not(HasSubstr("installed a snapshot")));
}

CommandResult switch_over(TestGroup& group, size_t primary, const std::string& successor) {
  return run_command({get_program_path(), "admin", "switchover", "--data-dir",
                      group.get_data_directory(primary), "--to", successor});
}

TEST(SwitchoverTest, MovesThePrimaryThroughEveryMemberUnderLoad) {
  TestGroup group;
  group.start_all();
  LockHolder holder(group.get_nfs_addresses());
  CounterWorkload workload(group.get_nfs_addresses());
  for (int round = 0, move_count = 0; move_count < 3; ++round) {
    ASSERT_LT(round, 10) << "the previous primary keeps regaining its role";
    size_t primary = 0;
    size_t output_size = 0;
    std::optional<EarlierConnection> connection;
    CommandResult result;
    // On a loaded machine, the primary, the in-sync set and etcd's availability can change at any
    // moment. The command is then refused before it has an effect.
    ASSERT_TRUE(wait_until([&] {
      primary = group.wait_until_in_sync();
      output_size = group.get_process(primary).get_output().size();
      connection.emplace(group.get_nfs_address(primary));
      result = switch_over(group, primary, TestGroup::get_name((primary + 1) % 3));
      return !std::regex_search(
          result.output, std::regex("not the primary|not an in-sync standby|cannot reach etcd"));
    }));
    if (group.wait_for_primary() != primary) ++move_count;
    // The reported member has served. It is another one if the successor has yielded to its log.
    std::smatch match;
    ASSERT_TRUE(std::regex_search(result.output, match, std::regex("\\b[a-c]\\b")));
    const bool is_successor = match.str() == TestGroup::get_name((primary + 1) % 3);
    ASSERT_EQ(result.exit_code, is_successor ? 0 : 1) << result.output;
    ASSERT_TRUE(is_successor || result.output.find("serves instead") != std::string::npos)
        << result.output;
    EXPECT_TRUE(wait_until([&] {
      return group.get_process(primary).get_output().find(", primary " + match.str(),
                                                          output_size) != std::string::npos;
    }));
    connection->send_null_call();
    EXPECT_FALSE(connection->receive_reply());
    workload.wait_for_increments();
  }
  holder.expect_locks_are_held(group.get_nfs_addresses());
  workload.stop_and_verify();
}

TEST(SwitchoverTest, RejectsAStandbyAsSourceAndAnUnknownSuccessor) {
  TestGroup group;
  const size_t primary = group.start_all();
  const CommandResult on_standby = switch_over(group, (primary + 1) % 3, "a");
  EXPECT_NE(on_standby.exit_code, 0);
  EXPECT_THAT(on_standby.output, HasSubstr("is not the primary"));
  const CommandResult to_unknown = switch_over(group, primary, "z");
  EXPECT_NE(to_unknown.exit_code, 0);
  EXPECT_THAT(to_unknown.output, HasSubstr("z is not an in-sync standby"));
}

TEST(SwitchoverTest, ARollingRestartHandsOverOnSigterm) {
  TestGroup group;
  group.start_all();
  LockHolder holder(group.get_nfs_addresses());
  CounterWorkload workload(group.get_nfs_addresses());
  for (size_t index = 0; index < TestGroup::kMemberCount; ++index) {
    group.get_process(index).send_signal(SIGTERM);
    EXPECT_EQ(group.get_process(index).wait_for_exit(), 0);
    group.kill_member(index);
    workload.wait_for_increments();
    group.start_all();
  }
  holder.expect_locks_are_held(group.get_nfs_addresses());
  workload.stop_and_verify();
}

TEST(HaproxyTest, TheShippedConfigurationFollowsThePrimary) {
  TestGroup group;
  group.start_all();
  const std::string address = group.start_haproxy();
  LockHolder holder({address});
  CounterWorkload workload({address});

  const size_t primary = group.wait_until_in_sync();
  group.get_process(primary).pause();
  group.wait_for_primary(primary);
  workload.wait_for_increments();
  holder.expect_locks_are_held({address});
  workload.stop_and_verify();
}

TEST(LocalGroupTest, ServesAndKeepsItsDataAcrossRuns) {
  const TemporaryDirectory directory;
  for (uint64_t run_index = 0; run_index < 2; ++run_index) {
    ChildProcess launcher({get_program_path(), "local-group", "--dir", directory.get_path("group"),
                           "--port=0", "--", "--threads=1", "--log-size-mib=16"});
    std::string output;
    std::smatch match;
    ASSERT_TRUE(wait_until([&] {
      output = launcher.get_output();
      return std::regex_search(output, match, std::regex("listening on (.*)\n"));
    })) << output;
    const auto client = connect_client(absl::StrSplit(match.str(1), ','));
    const client::File file = open_ledger(*client, "ledger");
    EXPECT_EQ(read_counter(file), run_index);
    write_counter(file, run_index + 1);
    client->shut_down();
    launcher.send_signal(SIGINT);
    EXPECT_EQ(launcher.wait_for_exit(), 0);
  }
}

TEST(LocalGroupTest, ReportsAMemberThatCannotStart) {
  const TemporaryDirectory directory;
  const CommandResult result =
      run_command({get_program_path(), "local-group", "--dir", directory.get_path("group"),
                   "--port=0", "--", "--lease-seconds=0"});
  EXPECT_NE(result.exit_code, 0);
  EXPECT_THAT(result.output, HasSubstr("a process exited"));
}

}  // namespace
}  // namespace rangefs
