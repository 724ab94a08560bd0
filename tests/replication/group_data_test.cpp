// Copying, repairing and preserving a group's data, with real processes and the client library.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>

#include "etcd/etcd_client.h"
#include "replication/ledger_clients.h"
#include "replication/test_group.h"
#include "replication/transport/messages.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr uint64_t kRecordCount = 6144;  // 24 MiB, which is more than the log holds.
constexpr size_t kLedgerSize = kRecordCount * 4096;

/// Each record starts with its index plus `first_value`.
std::vector<uint64_t> make_ledger(uint64_t first_value) {
  std::vector<uint64_t> words(kLedgerSize / sizeof(uint64_t), 1);
  for (uint64_t index = 0; index < kRecordCount; ++index) words[index * 512] = first_value + index;
  return words;
}

class GroupDataTest : public testing::Test {
 protected:
  static constexpr uint64_t kFirstValue = 0x5eed'1ed6'0000'0000;

  GroupDataTest() { group_.extend_primary_lease(); }

  void write_ledger(const std::string& name, const std::vector<uint64_t>& words) {
    const auto client = connect_client(group_.get_nfs_addresses());
    get_value(open_ledger(*client, name).write(0, std::as_bytes(std::span{words})));
    client->shut_down();
    wait_for_commit(group_.get_nfs_addresses());
  }

  /// More than the log holds, so that a member that misses it needs a snapshot.
  void overwrite_log() {
    const auto client = connect_client(group_.get_nfs_addresses());
    const client::File file = open_ledger(*client, "scratch");
    get_value(file.write(0, std::vector<std::byte>(kLedgerSize, std::byte{2})));
    get_value(file.set_size(0));
    client->shut_down();
    wait_for_commit(group_.get_nfs_addresses());
  }

  void make_primary(size_t index) {
    group_.wait_until_in_sync();
    group_.make_primary(index);
    group_.wait_until_in_sync();
  }

  void expect_ledger(const std::vector<uint64_t>& expected) {
    const auto client = connect_client(group_.get_nfs_addresses());
    std::vector<uint64_t> words(expected.size());
    get_value(open_ledger(*client, "ledger").read(0, std::as_writable_bytes(std::span{words})));
    EXPECT_TRUE(words == expected);
  }

  CommandResult run_on_member(size_t index, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), get_program_path());
    arguments.insert(arguments.end(), {"--data-dir", group_.get_data_directory(index)});
    return run_command(arguments);
  }

  void expect_success(size_t index, const std::vector<std::string>& arguments) {
    const CommandResult result = run_on_member(index, arguments);
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }

  /// Flips a bit of the record wherever the stopped member has stored it.
  void damage_record(size_t index, uint64_t record_index) {
    const uint64_t value = kFirstValue + record_index;
    const std::string_view pattern{reinterpret_cast<const char*>(&value), sizeof(value)};
    size_t count = 0;
    for (const auto& entry : fs::recursive_directory_iterator{group_.get_data_directory(index)}) {
      if (!entry.is_regular_file() || entry.path().filename() == "log") continue;
      const std::string contents = read_text_file(entry.path());
      const UniqueFd file{open(entry.path().c_str(), O_WRONLY | O_CLOEXEC)};
      for (size_t offset = 0; (offset = contents.find(pattern, offset)) != std::string::npos;) {
        count += pwrite(file.get(), "\x03", 1, offset += sizeof(value));
      }
    }
    ASSERT_GT(count, 0);
  }

  void replace_disk(size_t index) {
    group_.kill_member(index);
    remove_all(group_.get_data_directory(index));
  }

  TestGroup group_;
  std::vector<uint64_t> ledger_ = make_ledger(kFirstValue);
};

TEST_F(GroupDataTest, BulkWritesReachAStandbyOverSeveralConnections) {
  const size_t primary = group_.start_all();
  const size_t standby = (primary + 1) % TestGroup::kMemberCount;
  TcpProxy& proxy = group_.get_proxy(standby, primary);
  proxy.cut_connections();
  uint64_t first_value = kFirstValue;
  ASSERT_TRUE(wait_until([&] {
    write_ledger("ledger", make_ledger(++first_value));
    return proxy.count_busy_connections(kLedgerSize / 64) >= 4;
  }));
  make_primary(standby);
  expect_ledger(make_ledger(first_value));
}

TEST_F(GroupDataTest, DamageIsRepairedFromAnotherMemberAndNeverCopied) {
  group_.start_all();
  write_ledger("ledger", ledger_);
  overwrite_log();
  group_.wait_until_in_sync();
  group_.kill_all();
  // Between them, members a and b have each record intact.
  damage_record(0, 10);
  damage_record(1, 5000);
  EXPECT_THAT(run_on_member(0, {"check"}).output, HasSubstr("/ledger"));
  replace_disk(2);

  group_.start_all();
  for (size_t index = 0; index < 3; ++index) {
    make_primary(index);
    expect_ledger(ledger_);
  }
  group_.get_process(0).send_signal(SIGTERM);
  group_.get_process(1).send_signal(SIGTERM);
  for (size_t index = 0; index < 3; ++index) {
    if (index < 2) group_.get_process(index).wait_for_exit();
    group_.kill_member(index);
    expect_success(index, {"check"});
  }
}

TEST_F(GroupDataTest, AReturningMemberReceivesOnlyChangedBlocks) {
  const size_t standby = (group_.start_all() + 1) % 3;
  write_ledger("ledger", ledger_);
  group_.wait_until_in_sync();
  group_.kill_member(standby);
  const auto client = connect_client(group_.get_nfs_addresses());
  for (const uint64_t index : {1, 3000, 6000}) {
    write_counter(open_ledger(*client, "ledger"), 7, index);
    std::fill_n(&ledger_[index * 512], 512, 7);
  }
  overwrite_log();

  const size_t earlier_byte_count = group_.count_received_bytes(standby);
  group_.start_all();
  EXPECT_THAT(group_.get_process(standby).get_output(), HasSubstr("installed a snapshot"));
  EXPECT_LT(group_.count_received_bytes(standby) - earlier_byte_count, kLedgerSize / 8);
  make_primary(standby);
  expect_ledger(ledger_);
}

TEST_F(GroupDataTest, ASnapshotResumesFromTheNextPrimary) {
  const size_t standby = (group_.start_all() + 1) % 3;
  write_ledger("ledger", ledger_);
  write_ledger("second", ledger_);
  replace_disk(standby);
  const size_t earlier_byte_count = group_.count_received_bytes(standby);
  const auto count_bytes = [&] {
    return group_.count_received_bytes(standby) - earlier_byte_count;
  };
  group_.limit_rate(standby, kLedgerSize);
  group_.start_member(standby);
  ASSERT_TRUE(wait_until([&] { return count_bytes() > kLedgerSize * 3 / 2; }));
  group_.kill_member(group_.wait_for_primary(standby));

  group_.limit_rate(standby, 0);
  group_.start_all();
  make_primary(standby);
  EXPECT_LT(count_bytes(), 3 * kLedgerSize);
  expect_ledger(ledger_);
}

TEST_F(GroupDataTest, ASingleServerServesWhileItsFirstStandbysCopyIt) {
  std::optional<ChildProcess> server{group_.make_standalone_command(2)};
  write_ledger("ledger", ledger_);
  const auto client = connect_client(group_.get_nfs_addresses());
  const client::File file = open_ledger(*client, "held");
  get_value(file.lock({.range = get_record_range(0)}));
  for (const size_t index : {0, 1}) {
    group_.limit_rate(index, 100'000);
    group_.start_member(index);
  }
  server.reset();
  group_.start_member(2);

  CounterWorkload workload({group_.get_nfs_address(2)});
  workload.wait_for_increments();
  EXPECT_EQ(group_.get_status(2)["members"][0]["in_sync"], false);
  EXPECT_EQ(group_.get_status(2)["members"][1]["in_sync"], false);
  for (const size_t index : {0, 1}) group_.limit_rate(index, 0);
  group_.wait_until_in_sync();
  make_primary(2);
  workload.stop_and_verify();
  wait_for_commit(group_.get_nfs_addresses());

  group_.kill_member(2);
  expect_ledger(ledger_);
  write_counter(file, 1);
  EXPECT_EQ(client->get_statistics().lost_lock_count, 0);
}

TEST_F(GroupDataTest, ASnapshotSurvivesFailoverAndReachesAReplacedDisk) {
  const size_t primary = group_.start_all();
  write_ledger("ledger", ledger_);
  expect_success(primary, {"admin", "create-snapshot", "before-close"});
  const size_t standby = (primary + 1) % 3;
  EXPECT_THAT(run_on_member(standby, {"admin", "create-snapshot", "other"}).output,
              HasSubstr("not the primary"));
  group_.kill_member(primary);
  write_ledger("ledger", make_ledger(0));
  replace_disk(primary);
  group_.start_all();
  make_primary(primary);
  expect_success(primary, {"restore", "--snapshot", "before-close", "--path", "/ledger"});
  make_primary(standby);
  expect_ledger(ledger_);
}

TEST_F(GroupDataTest, AMemberRepairsItsSnapshotHistoryWhileItSeedsAnother) {
  // Their old rows and block maps exceed `StoreOptions::archive_threshold`.
  constexpr uint64_t kFileCount = 2100;
  group_.start_all();
  // A standby may lag behind, and then neither archives nor writes a checkpoint.
  make_primary(0);
  const auto write_files = [&](uint64_t value) {
    const auto client = connect_client(group_.get_nfs_addresses());
    std::array<std::jthread, 20> threads;
    for (uint64_t first = 0; first < threads.size(); ++first) {
      threads[first] = std::jthread{[&, first] {
        for (uint64_t index = first; index < kFileCount; index += threads.size())
          write_counter(open_ledger(*client, std::to_string(index)), value);
      }};
    }
    threads = {};
    client->shut_down();
  };
  write_ledger("ledger", ledger_);
  write_files(1);
  expect_success(group_.wait_for_primary(), {"admin", "create-snapshot", "before-close"});
  write_ledger("ledger", make_ledger(0));
  write_files(2);
  const fs::path history_path = group_.get_data_directory(0) / "history.0";
  ASSERT_TRUE(wait_until([&] { return exists(history_path); }));
  const auto count_checkpoints = [&] {
    const std::string name = "\nrangefs_checkpoints_total ";
    const std::string metrics = run_on_member(0, {"admin", "metrics"}).output;
    const size_t offset = metrics.find(name);
    return offset == std::string::npos ? 0 : std::stoull(metrics.substr(offset + name.size()));
  };
  // The second checkpoint from now on refers to the history; the first may be encoded already.
  uint64_t min_checkpoint_count = count_checkpoints() + 2;
  for (int round = 0; count_checkpoints() < min_checkpoint_count; ++round) {
    ASSERT_LT(round, 50);
    // Only a primary has that metric, and it hands over after a stall of its host.
    if (group_.wait_for_primary() != 0) {
      make_primary(0);
      min_checkpoint_count = count_checkpoints() + 2;
    }
    overwrite_log();
  }
  group_.kill_member(0);
  fs::remove(history_path);
  group_.start_all();
  make_primary(0);

  replace_disk(2);
  group_.start_member(2);
  // Each file's repair takes a round trip, so the copy can outlast the default timeout.
  ASSERT_TRUE(wait_until(
      [&] {
        return group_.get_process(2).get_output().find("installed a snapshot") != std::string::npos;
      },
      std::chrono::minutes{4}));
  group_.start_all();
  for (const size_t index : {2, 0}) {
    make_primary(index);
    write_ledger("ledger", make_ledger(0));
    expect_success(index, {"restore", "--snapshot", "before-close", "--path", "/ledger"});
    expect_ledger(ledger_);
  }
  EXPECT_THAT(group_.get_process(0).get_output(),
              HasSubstr("repaired damaged data: \"file 2 (/ledger) in the history"));
}

TEST_F(GroupDataTest, ABackupFromALaggingStandbyHasEveryAcknowledgedWrite) {
  const size_t primary = group_.start_all();
  const size_t standby = (primary + 1) % 3;
  group_.set_delay(standby, std::chrono::milliseconds{100});
  ASSERT_TRUE(wait_until([&] {
    return run_on_member(primary, {"admin", "health"}).output.find("much slower") !=
           std::string::npos;
  }));
  const TemporaryDirectory directory;
  const std::string backup_path = directory.get_path("backup");
  const auto client = connect_client(group_.get_nfs_addresses());
  const client::File file = open_ledger(*client, "ledger");
  // The write takes 250 ms to reach the standby.
  const std::string contents = std::string(64 << 10, 'x') + "last record";
  group_.limit_rate(standby, 256 << 10);
  get_value(file.write(0, std::as_bytes(std::span{contents})));
  // On a busy machine the standby can time out, and then refuses the backup.
  ASSERT_TRUE(wait_until([&] {
    const bool has_succeeded = run_on_member(standby, {"backup", backup_path}).exit_code == 0;
    group_.set_delay(standby, {});
    return has_succeeded;
  }));
  EXPECT_NE(read_text_file(backup_path).find("last record"), std::string::npos);
}

TEST_F(GroupDataTest, AStandbyBacksUpWhileWritersLapItsLog) {
  // A standby that leaves the in-sync set refuses the backup.
  group_.set_lag_tolerance(std::chrono::seconds{10});
  const size_t primary = group_.start_all();
  const size_t standby = (primary + 1) % 3;
  write_ledger("ledger", ledger_);
  const TemporaryDirectory directory;
  const std::string pipe_path = directory.get_path("pipe");
  const std::string base = directory.get_path("base");
  ASSERT_EQ(mkfifo(pipe_path.c_str(), 0600), 0);
  group_.wait_until_in_sync();
  ChildProcess backup{
      {get_program_path(), "backup", pipe_path, "--data-dir", group_.get_data_directory(standby)}};
  const UniqueFd pipe{open(pipe_path.c_str(), O_RDONLY | O_CLOEXEC)};
  std::string contents;
  std::string buffer(1 << 16, '\0');
  std::vector<uint64_t> later_ledger = make_ledger(0);
  for (ssize_t count = 0; (count = read(pipe.get(), buffer.data(), buffer.size())) > 0;) {
    if (contents.empty()) write_ledger("ledger", later_ledger);
    contents.append(buffer, 0, count);
  }
  ASSERT_EQ(backup.wait_for_exit(), 0) << backup.get_output();
  write_text_file(base, contents);

  // Members share positions, so the increment can come from another one.
  const std::string increment = directory.get_path("increment");
  make_primary(primary);
  expect_success((primary + 2) % 3, {"backup", increment, "--base", base});
  expect_success(primary, {"restore", base, "--path", "/ledger"});
  expect_ledger(ledger_);
  expect_success(primary, {"restore", base, increment, "--path", "/ledger"});
  expect_ledger(later_ledger);

  group_.kill_member(primary);
  group_.kill_member((primary + 2) % 3);
  EXPECT_TRUE(wait_until([&] {
    return run_on_member(standby, {"backup", increment}).output.find("may lack recent changes") !=
           std::string::npos;
  }));
}

enum class Rollback { kRebuildGroup, kRebuildFromSingleServer, kRestoreImagesWithEtcd };

/// The group continues from an earlier copy, and so abandons the later part of its history.
class AbandonedHistoryTest : public GroupDataTest, public testing::WithParamInterface<Rollback> {
 protected:
  void write_records(uint64_t first_index, uint64_t count, uint64_t value) {
    const auto client = connect_client(group_.get_nfs_addresses());
    const client::File file = open_ledger(*client, "ledger");
    for (uint64_t index = 0; index < count; ++index)
      write_counter(file, value, first_index + index);
    client->shut_down();
    wait_for_commit(group_.get_nfs_addresses());
  }

  static void copy_directory(const std::string& source, const std::string& destination) {
    fs::remove_all(destination);
    ASSERT_EQ(run_command({"cp", "-a", source, destination}).exit_code, 0);
  }

  void save_images() {
    // On a loaded machine a member can leave the in-sync set at any moment, and the images of two
    // members would then not suffice.
    EtcdClient etcd({.endpoints = {"http://" + group_.get_etcd().get_address()}}, kTestTimeout);
    ASSERT_TRUE(wait_until([&] {
      group_.start_all();
      group_.kill_all();
      return decode_group_state(etcd.get_entry("/groups/test").value().value().value)
                 .value()
                 .in_sync.size() == 3;
    }));
    group_.get_etcd().kill();
    copy_directory(group_.get_etcd().get_data_directory(), directory_.get_path("etcd"));
    for (const size_t index : {0, 1}) {
      copy_directory(group_.get_data_directory(index), directory_.get_path(std::to_string(index)));
    }
    group_.get_etcd().start();
  }

  /// Leaves member c stopped, with its data directory moved to "abandoned".
  void roll_back() {
    const AdminJson abandoned_epoch = group_.get_status(2)["epoch"];
    group_.kill_all();
    fs::rename(group_.get_data_directory(2), directory_.get_path("abandoned"));
    copy_directory(directory_.get_path("0"), group_.get_data_directory(0));
    if (GetParam() == Rollback::kRestoreImagesWithEtcd) {
      copy_directory(directory_.get_path("1"), group_.get_data_directory(1));
      group_.get_etcd().kill();
      copy_directory(directory_.get_path("etcd"), group_.get_etcd().get_data_directory());
      group_.get_etcd().start();
      group_.start_all();
      // A member whose log has a later epoch than etcd stays out.
      ASSERT_TRUE(wait_until([&] {
        const size_t primary = group_.wait_for_primary();
        if (group_.get_status(primary)["epoch"] >= abandoned_epoch) return true;
        run_on_member(primary, {"admin", "switchover"});
        return false;
      }));
      return replace_disk(2);
    }
    replace_disk(1);
    group_.get_etcd().erase_data();
    if (GetParam() == Rollback::kRebuildFromSingleServer)
      fs::remove(group_.get_data_directory(0) / "replica.json");
    group_.start_all();
    replace_disk(2);
  }

  TemporaryDirectory directory_;
};
INSTANTIATE_TEST_SUITE_P(Rollbacks, AbandonedHistoryTest,
                         testing::Values(Rollback::kRebuildGroup,
                                         Rollback::kRebuildFromSingleServer,
                                         Rollback::kRestoreImagesWithEtcd));

TEST_P(AbandonedHistoryTest, NeitherAnIncrementNorAReturningMemberMixesTwoHistories) {
  group_.has_short_client_lease = true;
  group_.start_all();
  write_ledger("ledger", ledger_);
  group_.wait_until_logs_are_equal();
  save_images();

  group_.start_all();
  write_records(0, 10, 7);
  const std::string base = directory_.get_path("base");
  expect_success(group_.wait_until_logs_are_equal(), {"backup", base});

  roll_back();
  write_records(100, 100, 8);
  std::fill_n(&ledger_[100 * size_t{512}], 100 * 512, 8);
  const std::string increment = directory_.get_path("increment");
  expect_success(group_.wait_for_primary(), {"backup", increment, "--base", base});

  fs::rename(directory_.get_path("abandoned"), group_.get_data_directory(2));
  group_.start_member(2);
  ASSERT_TRUE(wait_until([&] {
    return group_.get_status(2).dump().find("continued from an earlier copy") != std::string::npos;
  }));
  expect_ledger(ledger_);
  replace_disk(2);
  group_.start_all();
  make_primary(2);
  expect_ledger(ledger_);

  // The base is not an ancestor, so the later backup is complete.
  write_ledger("ledger", make_ledger(0));
  expect_success(group_.wait_for_primary(), {"restore", increment, "--path", "/ledger"});
  expect_ledger(ledger_);
}

}  // namespace
}  // namespace rangefs
