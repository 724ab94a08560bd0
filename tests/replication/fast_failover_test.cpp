// The exit notice, and the clients' connections to the standbys, with real processes.

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <deque>

#include "replication/ledger_clients.h"
#include "replication/test_group.h"

namespace rangefs {
namespace {

bool has_exit_notice(TestGroup& group, size_t index) {
  return group.get_process(index).get_output().find("has exited") != std::string::npos;
}

class ExitNoticeTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Signals, ExitNoticeTest, testing::Values(SIGKILL, SIGABRT));

TEST_P(ExitNoticeTest, TheStandbysLearnOfTheDeathOfThePrimary) {
  TestGroup group;
  const size_t primary = group.start_all();
  ChildProcess& process = group.get_process(primary);
  constexpr rlimit kNoCoreFile{};
  ASSERT_EQ(prlimit(process.get_pid(), RLIMIT_CORE, &kNoCoreFile, nullptr), 0);
  process.send_signal(GetParam());
  EXPECT_EQ(process.wait_for_exit(), 128 + GetParam());
  group.erase_member(primary);
  for (const size_t standby : {(primary + 1) % 3, (primary + 2) % 3}) {
    EXPECT_TRUE(wait_until([&] { return has_exit_notice(group, standby); }));
  }
  group.wait_for_primary(primary);
}

TEST(ExitNotifierTest, APausedPrimaryIsNotReportedAsDead) {
  TestGroup group;
  const size_t primary = group.start_all();
  group.get_process(primary).pause();
  EXPECT_FALSE(has_exit_notice(group, group.wait_for_primary(primary)));
}

// The dead member is still a voter for a moment, and without it the other two could elect nobody.
TEST(ExitNotifierTest, TheSuccessorOfADeadPrimaryCanBeRestartedAtOnce) {
  TestGroup group;
  const size_t dead_primary = group.start_all();
  group.kill_member(dead_primary);
  const size_t successor = group.wait_for_primary(dead_primary);
  group.get_process(successor).send_signal(SIGTERM);
  EXPECT_EQ(group.get_process(successor).wait_for_exit(), 0);
  group.kill_member(successor);
  group.start_member(successor);
  EXPECT_NE(group.wait_for_primary(dead_primary), dead_primary);
}

TEST(ExitNotifierTest, RefusesToRunWithoutAServer) {
  const CommandResult result = run_command({get_program_path(), "exit-notifier"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, testing::HasSubstr("only `rangefs serve` runs this command"));
}

TEST(StandbyConnectionTest, AClientResumesOnTheConnectionThatItHadToTheSuccessor) {
  TestGroup group;
  group.start_all();
  std::deque<TcpProxy> proxies;
  std::vector<std::string> addresses;
  for (const std::string& address : group.get_nfs_addresses()) {
    addresses.push_back(proxies.emplace_back(address).get_address());
  }
  const auto client = connect_client(addresses);
  const client::File file = open_ledger(*client, "ledger");
  get_value(file.lock({.range = get_record_range(0)}));
  const size_t primary = group.wait_until_in_sync();
  // Each connection starts with LIST_MEMBERS, and only one that stays open has a second call.
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::all_of(proxies, [&](const TcpProxy& proxy) {
      return proxy.get_call_count() > proxy.get_accepted_connection_count();
    });
  }));
  for (TcpProxy& proxy : proxies) proxy.set_refusing(true);

  group.get_process(primary).pause();
  const TcpProxy& proxy = proxies[group.wait_for_primary(primary)];
  ASSERT_TRUE(wait_until([&] { return client->get_statistics().recovery_count > 0; }));
  const size_t call_count = proxy.get_call_count();
  write_counter(file, 1);
  EXPECT_GT(proxy.get_call_count(), call_count);
  EXPECT_EQ(client->get_statistics().lost_lock_count, 0);
}

}  // namespace
}  // namespace rangefs
