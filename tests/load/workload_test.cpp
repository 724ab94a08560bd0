#include "load/workload.h"

#include <gmock/gmock.h>

#include <set>

#include "load/plan.h"
#include "load/record.h"
#include "load/shared_state.h"
#include "support/files.h"

namespace rangefs::load {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr const char* kClosePath = WORKLOAD_DIRECTORY "/close.toml";

TEST(WorkloadTest, ReadsEveryShippedWorkloadAtEveryScale) {
  for (const auto& entry : std::filesystem::directory_iterator(WORKLOAD_DIRECTORY)) {
    for (const double scale : {0.001, 0.0625, 1.0, 10.0}) {
      EXPECT_NO_THROW(read_workload(entry.path(), {}, scale)) << entry.path() << " " << scale;
    }
  }
}

TEST(WorkloadTest, ScalesFileValuesButNotOverrides) {
  const Workload workload =
      read_workload(kClosePath, {"close.clerks=7", "close.batch_interface=library"}, 0.1);
  EXPECT_EQ(workload.desktops.count, 300);
  EXPECT_EQ(workload.desktops.held_locks, 50);
  EXPECT_EQ(workload.close.clerks, 7);
  EXPECT_EQ(workload.close.batch_interface, Interface::kLibrary);
}

TEST(WorkloadTest, PausedStrideLeavesOnlyPausedDesktopsInLastPart) {
  const Plan plan(read_workload(kClosePath, {"desktops.paused_stride=4"}, 0.1), "load");
  EXPECT_EQ(plan.get_processes(3, 4).size(), 75);
  for (const Process& process : plan.get_processes(3, 4)) {
    ASSERT_EQ(process.role, Role::kDesktop);
    EXPECT_EQ(plan.get_holder(process.index), Holder::kPaused);
  }
  size_t process_count = 0;
  for (uint32_t part = 0; part < 4; ++part) process_count += plan.get_processes(part, 4).size();
  EXPECT_EQ(process_count, plan.get_processes(0, 1).size());
}

TEST(WorkloadTest, AcceptsByteOrderMarkAndCrlf) {
  const TemporaryDirectory directory;
  write_text_file(directory.get_path("a.toml"), "\xEF\xBB\xBF[bystanders]\r\ncount = 3\r\n");
  EXPECT_EQ(read_workload(directory.get_path("a.toml"), {}, 1).bystanders.count, 3);
}

TEST(WorkloadTest, OverridesItsBaseAndRejectsACycle) {
  const TemporaryDirectory directory;
  write_text_file(directory.get_path("a.toml"), "seed = 5\n[bystanders]\ncount = 3\n");
  write_text_file(directory.get_path("b.toml"), "base = 'a.toml'\nseed = 6\n");
  write_text_file(directory.get_path("c.toml"), "base = 'c.toml'\n");
  const Workload workload = read_workload(directory.get_path("b.toml"), {}, 1);
  EXPECT_EQ(workload.bystanders.count, 3);
  EXPECT_EQ(workload.seed, 6);
  EXPECT_THAT([&] { read_workload(directory.get_path("c.toml"), {}, 1); },
              ThrowsMessage<std::runtime_error>(HasSubstr("base=c.toml is nested too deeply")));
}

TEST(WorkloadTest, NamesTheInvalidKey) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"desktops.cuont=1", "unknown workload key desktops.cuont"},
      {"desktops.count=-1", "desktops.count=-1 must be an integer"},
      {"desktops.count=1.5", "desktops.count=1.5 must be an integer"},
      {"files.record_skew=nan", "files.record_skew=nan must be a number"},
      {"delegations=1", "delegations=1 must be true or false"},
      {"throughput.operation=x", "must be one of lock, "},
      {"close.file_count=50000", "close.file_count=50000 must be at most files.count=40000"},
      {"duration_seconds=2", "must be at most duration_seconds=2"},
      {"desktops.held_locks=900000", "desktops.held_locks=900000 must be at most"},
      {"files.volumes=[]", "files.volumes must not be empty"},
      {"files.data_kib=60000", "files.data_kib=60000 must be at most"},
      {"desktops.users_per_file=2", "desktops that stop need"},
      {"seed", "is not KEY=VALUE"},
  };
  for (const auto& test_case : test_cases) {
    EXPECT_THAT([&] { read_workload(kClosePath, {test_case.first}, 1); },
                ThrowsMessage<std::runtime_error>(HasSubstr(test_case.second)));
  }
}

TEST(PlanTest, CloseHasTheStatedSize) {
  const Plan plan(read_workload(kClosePath, {}, 1), "run");
  uint64_t held_lock_count = 0;
  for (uint32_t file = 0; file < 40'000; ++file) held_lock_count += plan.get_held_lock_count(file);
  EXPECT_EQ(held_lock_count, 150'000);

  std::set<uint32_t> contended_files;
  for (const Arrival& arrival : plan.get_arrivals()) contended_files.insert(arrival.file);
  EXPECT_EQ(contended_files.size(), 20'000);

  std::set<std::pair<Role, uint32_t>> processes;
  for (uint32_t part = 0; part < 7; ++part) {
    for (const Process& process : plan.get_processes(part, 7)) {
      EXPECT_TRUE(processes.emplace(process.role, process.index).second);
    }
  }
  EXPECT_EQ(processes.size(), 3000 + 400 + 60 + 100);
}

TEST(PlanTest, SkewsFilesAcrossVolumes) {
  const Plan plan(
      read_workload(kClosePath, {R"(files.volumes=["/a","/b"])", "files.volume_skew=0.9"}, 1),
      "run");
  uint32_t first_volume_count = 0;
  for (uint32_t file = 0; file < 40'000; ++file) {
    first_volume_count += plan.get_path(file).starts_with("/a/run/") ? 1 : 0;
  }
  EXPECT_NEAR(first_volume_count, 40'000 * (std::pow(2, 0.1) - 1) / (std::pow(3, 0.1) - 1), 200);
}

TEST(PlanTest, RanksCoverEveryPopulatedRecordAndTheWorkingSetHasItsSize) {
  for (const auto& [name, expected_size] : {std::pair{"close", 512U}, {"close-caching", 4608U}}) {
    const Plan plan(read_workload(WORKLOAD_DIRECTORY "/" + std::string(name) + ".toml", {}, 1),
                    "run");
    std::set<uint32_t> records;
    for (uint32_t rank = 0; rank < plan.get_data_record_count(); ++rank) {
      records.insert(plan.get_data_record(rank));
    }
    EXPECT_EQ(records.size(), plan.get_data_record_count());
    for (const uint32_t file_count : {13, 14}) {
      EXPECT_GE(file_count * plan.get_working_set_size(file_count), expected_size);
    }
  }
}

TEST(RecordTest, RejectsTornMisplacedAndZeroedRecords) {
  constexpr RecordLocation kLocation{.file = 7, .record = 3, .is_populated = true};
  constexpr history::RecordVersion kVersion{5, 9};
  constexpr history::RecordVersion kCorrupt{history::kCorruptVersion, 0};
  std::array<uint64_t, RecordWords::extent> words{};
  EXPECT_EQ(decode_record(kLocation, 1, words), kCorrupt);
  EXPECT_EQ(decode_record({7, 3, false}, 1, words), history::RecordVersion{});

  encode_record(kLocation, kVersion, 1, words);
  EXPECT_EQ(decode_record(kLocation, 1, words), kVersion);
  EXPECT_EQ(decode_record(kLocation, 2, words), history::RecordVersion{});
  EXPECT_EQ(decode_record({8, 3, true}, 1, words), kCorrupt);
  EXPECT_EQ(decode_record({7, 4, true}, 1, words), kCorrupt);
  for (uint64_t& word : words) {
    word ^= 1;
    EXPECT_EQ(decode_record(kLocation, 1, words), kCorrupt);
    word ^= 1;
  }
}

TEST(HistogramTest, BucketLimitIsWithinOneSixteenthAboveTheValue) {
  for (int64_t value = 0; value < 1'000'000'000'000; value += value / 50 + 1) {
    const int64_t limit = get_bucket_limit(get_bucket(Duration{value})).count();
    ASSERT_GE(limit, value);
    ASSERT_LE(limit, value + value / 16);
  }
}

}  // namespace
}  // namespace rangefs::load
