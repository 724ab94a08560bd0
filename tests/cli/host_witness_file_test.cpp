#include "cli/host_witness_file.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "replication/membership/json_file.h"
#include "support/files.h"

namespace rangefs {
namespace {

constexpr nfs::ReportedEntry kEntry{.entry = {.file_id = 7, .position = 100}};

/// A server has added `kEntry`, and has been killed.
class HostWitnessFileTest : public testing::Test {
 protected:
  HostWitnessFileTest() {
    std::filesystem::create_directory(data_directory_);
    struct stat status {};
    stat(data_directory_.c_str(), &status);
    memory_name_ = fmt::format("/rangefs-witness-{}-{}", status.st_dev, status.st_ino);
    const auto file = open_file();
    file->get_witness().clear_entries();
    EXPECT_TRUE(file->get_witness().try_add_entry(kEntry, /*durable_position=*/99));
  }
  ~HostWitnessFileTest() override { shm_unlink(memory_name_.c_str()); }

  std::unique_ptr<HostWitnessFile> open_file(bool accepts_entries = true) {
    return HostWitnessFile::open_file(data_directory_, accepts_entries);
  }
  HostWitness::Memory read_memory() { return open_file()->get_witness().begin_recovery(); }
  void change_record(const std::string& key, const nlohmann::json& value) {
    const auto path = data_directory_ / "mount.witness.json";
    nlohmann::json record = nlohmann::json::parse(std::ifstream{path});
    record[key] = value;
    ASSERT_TRUE(write_json_file(path, record));
  }

  TemporaryDirectory directory_;
  const std::filesystem::path data_directory_ = directory_.get_path("data");
  std::string memory_name_;
};

TEST_F(HostWitnessFileTest, EachSuccessorFindsTheEntry) {
  for (int start_count = 0; start_count < 2; ++start_count) {
    const HostWitness::Memory memory = read_memory();
    EXPECT_FALSE(memory.is_incomplete);
    EXPECT_EQ(memory.slots[0].entry.file_id, 7);
  }
}

TEST_F(HostWitnessFileTest, EachSuccessorNoticesMissingMemory) {
  shm_unlink(memory_name_.c_str());
  EXPECT_TRUE(read_memory().is_incomplete);
  EXPECT_TRUE(read_memory().is_incomplete);
}

TEST_F(HostWitnessFileTest, TheMemoryOfAnEarlierServerIsIncomplete) {
  change_record("instance_id", 1);
  EXPECT_TRUE(read_memory().is_incomplete);
}

TEST_F(HostWitnessFileTest, NothingIsMissingAfterARestartOfTheMachine) {
  shm_unlink(memory_name_.c_str());
  change_record("boot_id", "earlier");
  EXPECT_FALSE(read_memory().is_incomplete);
}

TEST_F(HostWitnessFileTest, MemoryThatOthersCanChangeIsNotUsed) {
  chmod(("/dev/shm" + memory_name_).c_str(), 0666);
  const auto file = open_file();
  EXPECT_TRUE(file->get_witness().begin_recovery().is_incomplete);
  file->get_witness().clear_entries();
  EXPECT_FALSE(file->get_witness().try_add_entry(kEntry, /*durable_position=*/99));
}

TEST_F(HostWitnessFileTest, AGroupMemberRestoresEntriesButAddsNone) {
  const auto file = open_file(/*accepts_entries=*/false);
  EXPECT_EQ(file->get_witness().begin_recovery().slots[0].entry.file_id, 7);
  file->get_witness().clear_entries();
  EXPECT_FALSE(file->get_witness().try_add_entry(kEntry, /*durable_position=*/99));
}

TEST_F(HostWitnessFileTest, AStopRemovesItOnlyIfTheLogHasEveryEntry) {
  const auto file = open_file();
  const auto is_removed_at = [&](LogPosition durable_position) {
    file->remove_if_unused(durable_position);
    return std::filesystem::is_empty(data_directory_);
  };
  EXPECT_FALSE(is_removed_at(100));  // The server has not restored the entry.
  file->get_witness().clear_entries();
  ASSERT_TRUE(file->get_witness().try_add_entry(kEntry, /*durable_position=*/99));
  EXPECT_FALSE(is_removed_at(99));
  EXPECT_TRUE(is_removed_at(100));
  EXPECT_FALSE(std::filesystem::exists("/dev/shm" + memory_name_));
}

}  // namespace
}  // namespace rangefs
