#include <gtest/gtest.h>

#include "replication/ledger_clients.h"
#include "replication/test_group.h"

namespace rangefs {
namespace {

// Together they exceed `StoreOptions::archive_threshold`.
constexpr int kFileCount = 100;
constexpr uint64_t kSnapshotCount = 25;

/// Set RANGEFS_PREVIOUS_PROGRAM to start the group with the program of an earlier release.
TEST(SnapshotUpgradeTest, UpgradedMembersReceiveSnapshotsFromBothVersions) {
  TestGroup group;
  group.extend_primary_lease();
  const char* variable = std::getenv("RANGEFS_PREVIOUS_PROGRAM");
  const std::string previous_program = variable != nullptr ? variable : get_program_path();
  group.program_path = previous_program;
  const size_t primary = group.start_all();
  const auto run_on_member = [&](size_t index, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), get_program_path());
    arguments.insert(arguments.end(), {"--data-dir", group.get_data_directory(index)});
    const CommandResult result = run_command(arguments);
    EXPECT_EQ(result.exit_code, 0) << result.output;
  };
  const auto client = connect_client(group.get_nfs_addresses());
  std::vector<client::File> files(kFileCount);
  for (int index = 0; index < kFileCount; ++index)
    files[index] = open_ledger(*client, std::to_string(index));
  for (uint64_t value = 0; value < kSnapshotCount; ++value) {
    for (const client::File& file : files) {
      get_value(file.write(0, std::as_bytes(std::span{&value, 1}), client::Stability::kUnstable));
    }
    run_on_member(primary, {"admin", "create-snapshot", std::to_string(value)});
  }

  // Member 0 keeps its directory. Member 1 gets a copy from the previous version, which serves
  // while it is in sync, and member 2 from this one.
  for (size_t index = 0; index < TestGroup::kMemberCount; ++index) {
    group.kill_member(index);
    if (index > 0) remove_all(group.get_data_directory(index));
    group.program_path = get_program_path();
    group.start_all();
  }
  for (size_t index = 0; index < TestGroup::kMemberCount; ++index) {
    group.make_primary(index);
    group.wait_until_in_sync();
    EXPECT_TRUE(wait_until([&] { return exists(group.get_data_directory(index) / "history.0"); }));
    for (uint64_t value = 0; value < kSnapshotCount; value += 4) {
      const std::string name = "restored-" + std::to_string(index * kSnapshotCount + value);
      run_on_member(index, {"restore", "--snapshot", std::to_string(value), "--path",
                            std::to_string(value), "--to", name});
      EXPECT_EQ(read_counter(open_ledger(*client, name)), value);
    }
  }
}

}  // namespace
}  // namespace rangefs
