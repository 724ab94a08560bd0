// Standbys that leave, return and catch up, with real processes and the client library.

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "etcd/etcd_client.h"
#include "replication/ledger_clients.h"
#include "replication/test_group.h"
#include "replication/transport/messages.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class MembershipTest : public testing::Test {
 protected:
  /// Writes `value` to twelve files of 2 MiB, which is more than the log holds.
  static void write_files(const std::vector<std::string>& addresses, uint64_t value) {
    const auto client = connect_client(addresses);
    const std::vector<uint64_t> contents(kValueCount, value);
    for (int index = 0; index < kFileCount; ++index) {
      get_value(
          open_ledger(*client, std::to_string(index)).write(0, std::as_bytes(std::span(contents))));
    }
    client->shut_down();
    wait_for_commit(addresses);
  }
  void write_files(uint64_t value) { write_files(group_.get_nfs_addresses(), value); }

  /// Makes member `index` the primary, and reads the files from it alone.
  void expect_files_on_member(size_t index, uint64_t value) {
    ASSERT_TRUE(wait_until([&] {
      const size_t primary = group_.wait_until_in_sync();
      return primary == index ||
             call_admin_command(group_.get_data_directory(primary), "switchover",
                                {{"to", TestGroup::get_name(index)}}) ==
                 AdminJson{{"primary", TestGroup::get_name(index)}};
    }));
    const auto client = connect_client({group_.get_nfs_address(index)});
    for (int file_index = 0; file_index < kFileCount; ++file_index) {
      std::vector<uint64_t> contents(kValueCount);
      get_value(open_ledger(*client, std::to_string(file_index))
                    .read(0, std::as_writable_bytes(std::span(contents))));
      EXPECT_EQ(std::count(contents.begin(), contents.end(), value), kValueCount);
    }
  }

  [[nodiscard]] bool wait_for_output(size_t index, const std::string& text) {
    return wait_until(
        [&] { return group_.get_process(index).get_output().find(text) != std::string::npos; });
  }

  void fill_standalone_directory(size_t index, uint64_t value) {
    const ChildProcess server(group_.make_standalone_command(index));
    write_files({group_.get_nfs_address(index)}, value);
  }

  static constexpr int kFileCount = 12;
  static constexpr int64_t kValueCount = (2 << 20) / sizeof(uint64_t);
  TestGroup group_;
};

TEST_F(MembershipTest, AnEmptyDiskCatchesUpUnderLoad) {
  const size_t standby = (group_.start_all() + 1) % 3;
  write_files(1);
  CounterWorkload workload(group_.get_nfs_addresses());
  group_.kill_member(standby);
  remove_all(group_.get_data_directory(standby));
  workload.wait_for_increments();
  group_.start_all();
  EXPECT_TRUE(wait_for_output(standby, "is catching up: snapshot: "));
  expect_files_on_member(standby, 1);
  workload.stop_and_verify();
}

TEST_F(MembershipTest, AnOldImageOfAnInSyncDiskCatchesUpInsteadOfServing) {
  const size_t standby = (group_.start_all() + 1) % 3;
  const std::string directory = group_.get_data_directory(standby);
  write_files(1);
  group_.kill_member(standby);
  ASSERT_EQ(run_command({"cp", "-a", directory, directory + ".old"}).exit_code, 0);
  group_.start_all();
  write_files(2);

  // On a loaded machine a standby can leave the in-sync set at any moment, so check the set.
  EtcdClient etcd({.endpoints = {"http://" + group_.get_etcd().get_address()}}, kTestTimeout);
  ASSERT_TRUE(wait_until([&] {
    group_.start_all();
    for (size_t index = 0; index < 3; ++index) group_.get_process(index).pause();
    group_.kill_all();
    const GroupState state =
        decode_group_state(etcd.get_entry("/groups/test").value().value().value).value();
    return state.in_sync.size() == 3;
  }));
  std::filesystem::remove_all(directory);
  std::filesystem::rename(directory + ".old", directory);
  group_.start_member(standby);
  group_.start_member((standby + 1) % 3);
  EXPECT_TRUE(wait_for_output((standby + 1) % 3, "the unreachable in-sync members"));
  for (const size_t index : {standby, (standby + 1) % 3}) {
    EXPECT_EQ(group_.get_status(index)["serving"], false);
  }
  group_.start_all();
  expect_files_on_member(standby, 2);
}

TEST_F(MembershipTest, WritesContinueWhileAStandbyIsPaused) {
  const size_t standby = (group_.start_all() + 1) % 3;
  CounterWorkload workload(group_.get_nfs_addresses());
  group_.get_process(standby).pause();
  write_files(1);
  workload.wait_for_increments();
  // Only a pause of over 200 ms, half the standby timeout, is logged. The writes can take less.
  std::this_thread::sleep_for(400ms);
  group_.get_process(standby).resume();
  EXPECT_TRUE(wait_for_output(standby, "this process did not run for"));
  expect_files_on_member(standby, 1);
  workload.stop_and_verify();
}

TEST_F(MembershipTest, AWriteWaitsForASecondCopy) {
  const size_t primary = group_.start_all();
  const auto client = connect_client(group_.get_nfs_addresses());
  const client::File file = open_ledger(*client, "ledger");
  group_.kill_member((primary + 1) % 3);
  group_.kill_member((primary + 2) % 3);
  auto write = std::async(std::launch::async, [&] { write_counter(file, 7); });
  EXPECT_EQ(write.wait_for(2s), std::future_status::timeout);
  group_.start_member((primary + 1) % 3);
  write.get();
  EXPECT_EQ(read_counter(file), 7);
  EXPECT_TRUE(wait_for_output(primary, "commits waited"));
  EXPECT_THAT(group_.get_process(primary).get_output(),
              testing::ContainsRegex("commits waited [0-9]+ ms for member [a-c]"));
}

TEST_F(MembershipTest, ServesThroughAnEtcdOutage) {
  group_.start_all();
  CounterWorkload workload(group_.get_nfs_addresses());
  const size_t primary = group_.wait_until_in_sync();
  group_.get_etcd().kill();
  ASSERT_TRUE(wait_until([&] { return group_.get_status(primary)["etcd_available"] == false; }));
  for (const TimePoint end = BootClock::now() + 2500ms; BootClock::now() < end;) {
    workload.wait_for_increments();
  }
  group_.get_etcd().start();
  group_.kill_member(primary);
  workload.wait_for_increments();
  workload.stop_and_verify();
}

TEST_F(MembershipTest, RecoversAfterEveryProcessIsKilled) {
  group_.start_all();
  CounterWorkload workload(group_.get_nfs_addresses());
  workload.wait_for_increments();
  group_.kill_all();
  group_.get_etcd().kill();
  group_.get_etcd().start();
  group_.start_all();
  workload.wait_for_increments();
  workload.stop_and_verify();
}

TEST_F(MembershipTest, AnExistingDataDirectoryBecomesAGroup) {
  fill_standalone_directory(2, 5);
  group_.start_all();
  expect_files_on_member(0, 5);

  group_.kill_member(2);
  const CommandResult alone = run_command(group_.make_standalone_command(2));
  EXPECT_NE(alone.exit_code, 0);
  EXPECT_THAT(alone.output, HasSubstr("belongs to the replica group test"));
}

TEST_F(MembershipTest, NeverOverwritesASecondExistingDataDirectory) {
  fill_standalone_directory(0, 5);
  fill_standalone_directory(1, 6);
  for (size_t index = 0; index < 3; ++index) group_.start_member(index);
  EXPECT_TRUE(wait_for_output(0, "needs exactly one store; members with a store: [a, b]"));

  const std::string directory = group_.get_data_directory(1);
  group_.kill_member(1);
  std::filesystem::rename(directory, directory + ".kept");
  group_.start_all();
  group_.kill_member(1);
  std::filesystem::remove_all(directory);
  std::filesystem::rename(directory + ".kept", directory);
  group_.start_member(1);
  EXPECT_TRUE(wait_for_output(1, "use an empty directory"));

  group_.kill_member(1);
  const ChildProcess server(group_.make_standalone_command(1));
  const auto client = connect_client({group_.get_nfs_address(1)});
  EXPECT_EQ(read_counter(open_ledger(*client, "0")), 6);
}

TEST_F(MembershipTest, AMemberWithAnotherSecretGetsNoData) {
  const size_t standby = (group_.start_all() + 1) % 3;
  group_.kill_member(standby);
  remove_all(group_.get_data_directory(standby));
  write_text_file(group_.get_secret_path(standby), std::string(32, 'x'));
  const auto is_reachable = [&] {
    return group_.get_status(group_.wait_for_primary())["members"][standby]["reachable"] == true;
  };
  ASSERT_TRUE(wait_until([&] { return !is_reachable(); }));
  group_.start_member(standby);
  write_files(1);
  EXPECT_TRUE(wait_for_output(standby, "check that secret_file is identical"));
  EXPECT_TRUE(wait_for_output(group_.wait_for_primary(), "rejected a replication connection"));
  EXPECT_EQ(group_.get_status(standby)["members"][standby]["log_position"], "0:0");
  EXPECT_FALSE(is_reachable());
}

}  // namespace
}  // namespace rangefs
