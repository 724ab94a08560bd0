#include "history/checker.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "history/history_file.h"

namespace rangefs::history {
namespace {

using ::testing::HasSubstr;

Hold make_hold(Timestamp acquired_at, Timestamp released_at, std::uint64_t offset = 4096,
               std::uint64_t length = 4096) {
  return {
      .offset = offset, .length = length, .acquired_at = acquired_at, .released_at = released_at};
}

Hold make_access(Timestamp acquired_at, RecordVersion read_version,
                 WriteOutcome write = WriteOutcome::kNone) {
  Hold hold = make_hold(acquired_at, acquired_at + 5);
  hold.has_read = true;
  hold.read_version = read_version;
  hold.write = write;
  return hold;
}

Hold make_update(Timestamp acquired_at, RecordVersion read_version) {
  return make_access(acquired_at, read_version, WriteOutcome::kAcknowledged);
}

Hold make_shared(Hold hold) {
  hold.is_exclusive = false;
  return hold;
}

class CheckerTest : public ::testing::Test {
 protected:
  void SetUp() override {
    std::string path = ::testing::TempDir() + "history-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory_ = path;
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  /// Replaces the history of `header.owner`.
  std::filesystem::path write_history(const Header& header, const std::vector<Hold>& holds) {
    auto path = directory_ / fmt::format("{}{}", header.owner, kFileExtension);
    HistoryWriter writer(path, header);
    for (const Hold& hold : holds) writer.append_hold(hold);
    EXPECT_TRUE(writer.finish());
    return path;
  }

  CheckResult run_check(const CheckOptions& options = {}) {
    return check_histories({directory_}, options).value();
  }

  std::filesystem::path directory_;
};

TEST_F(CheckerTest, ReportsOnlyConflictingOverlaps) {
  Hold other_file = make_hold(10, 20);
  other_file.file = 256;
  const struct {
    const char* name;
    Hold first;
    Hold second;
    std::uint64_t expected_count;
  } test_cases[] = {
      {"same range", make_hold(10, 20), make_hold(19, 30), 1},
      {"nested in time", make_hold(10, 20), make_hold(15, 15), 1},
      {"consecutive", make_hold(10, 20), make_hold(20, 30), 0},
      {"adjacent above", make_hold(10, 20), make_hold(11, 20, 8192), 0},
      {"adjacent below", make_hold(10, 20), make_hold(11, 20, 0), 0},
      {"last byte", make_hold(10, 20), make_hold(11, 20, 8191, 1), 1},
      {"first byte", make_hold(10, 20), make_hold(11, 20, 0, 4097), 1},
      {"unbounded first", make_hold(10, 20, 1, UINT64_MAX), make_hold(11, 20, 1ULL << 62), 1},
      {"unbounded second", make_hold(10, 20), make_hold(11, 20, 1, UINT64_MAX), 1},
      {"both shared", make_shared(make_hold(10, 20)), make_shared(make_hold(11, 20)), 0},
      {"shared then exclusive", make_shared(make_hold(10, 20)), make_hold(11, 20), 1},
      {"exclusive then shared", make_hold(10, 20), make_shared(make_hold(11, 20)), 1},
      {"different files", make_hold(10, 20), other_file, 0},
  };
  for (const auto& [name, first, second, expected_count] : test_cases) {
    SCOPED_TRACE(name);
    write_history({.owner = 1}, {first});
    write_history({.owner = 2}, {second});
    EXPECT_EQ(run_check().overlap_count, expected_count);
  }
}

TEST_F(CheckerTest, AgreesWithPairwiseComparisonInSeveralPasses) {
  std::mt19937 random(7);
  std::vector<std::vector<Hold>> histories(4);
  for (int index = 0; index < 2000; ++index) {
    const Timestamp start = index * 10;
    Hold hold = make_hold(start, start + random() % 900, random() % 200, 1 + random() % 30);
    hold.file = random() % 5;
    hold.is_exclusive = random() % 2 == 0;
    hold.grantor = static_cast<Grantor>(random() % 3);
    histories[random() % histories.size()].push_back(hold);
  }
  const auto is_conflict = [](const Hold& earlier, const Hold& later) {
    return earlier.file == later.file && (earlier.is_exclusive || later.is_exclusive) &&
           earlier.offset < later.offset + later.length &&
           later.offset < earlier.offset + earlier.length &&
           earlier.acquired_at < later.acquired_at && later.acquired_at < earlier.released_at;
  };
  std::uint64_t expected_count = 0;
  for (std::uint32_t owner = 0; owner < histories.size(); ++owner) {
    write_history({.owner = owner + 1}, histories[owner]);
    for (const Hold& later : histories[owner]) {
      bool has_conflict = false;
      for (std::uint32_t other = 0; other < histories.size(); ++other) {
        for (const Hold& earlier : histories[other]) {
          has_conflict |= other != owner && is_conflict(earlier, later);
        }
      }
      expected_count += has_conflict ? 1 : 0;
    }
  }
  ASSERT_GT(expected_count, 100);
  const CheckResult result = run_check({.input_bytes_per_pass = 5000});
  EXPECT_EQ(result.overlap_count, expected_count);
  EXPECT_EQ(result.get_hold_count(), 2000);
}

TEST_F(CheckerTest, ChecksVersionChains) {
  const Hold failed_update = make_access(10, {}, WriteOutcome::kUnknown);
  const struct {
    const char* name;
    std::vector<Hold> first_owner;
    std::vector<Hold> second_owner;
    bool expected_lost_update;
    bool expected_invalid_read;
  } test_cases[] = {
      {"chain", {make_update(10, {}), make_access(30, {2, 2})}, {make_update(20, {1, 1})}},
      {"failed write applied", {failed_update}, {make_update(20, {1, 1})}},
      {"failed write not applied", {failed_update}, {make_update(20, {})}},
      {"fork", {make_update(10, {})}, {make_update(20, {})}, true},
      {"stale read", {make_update(10, {})}, {make_access(20, {})}, true},
      {"late failed write", {failed_update, make_access(30, {1, 1})}, {make_update(20, {})}, true},
      {"unwritten version", {make_update(10, {})}, {make_access(20, {2, 1})}, false, true},
      {"torn record", {}, {make_access(20, {kCorruptVersion, 0})}, false, true},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    write_history({.owner = 1}, test_case.first_owner);
    write_history({.owner = 2}, test_case.second_owner);
    const CheckResult result = run_check();
    EXPECT_EQ(result.lost_update_count > 0, test_case.expected_lost_update);
    EXPECT_EQ(result.invalid_read_count > 0, test_case.expected_invalid_read);
  }
}

TEST_F(CheckerTest, AppliesSkewOnlyBetweenClocks) {
  const CheckOptions options{.max_clock_skew = std::chrono::nanoseconds{50}};
  const Header remote{.owner = 2, .clock_id = 9, .unix_offset = 1000};
  write_history({.owner = 1}, {make_hold(1000, 1200)});
  write_history(remote, {make_hold(160, 300)});
  EXPECT_EQ(run_check(options).overlap_count, 0);
  EXPECT_THAT(format_result(run_check(options)), HasSubstr("2 clocks"));
  write_history(remote, {make_hold(100, 101)});
  EXPECT_EQ(run_check(options).overlap_count, 1);
  write_history({.owner = 2, .unix_offset = 77}, {make_hold(1199, 1300)});
  EXPECT_EQ(run_check(options).overlap_count, 1);
}

TEST_F(CheckerTest, FindsForkHiddenByClockSkew) {
  write_history({.owner = 1}, {make_update(10, {})});
  write_history({.owner = 2, .clock_id = 9}, {make_access(20, {}), make_update(30, {1, 1})});
  EXPECT_EQ(run_check().get_violation_count(), 0);
  write_history({.owner = 2, .clock_id = 9}, {make_update(20, {})});
  EXPECT_EQ(run_check().lost_update_count, 1);
}

TEST_F(CheckerTest, PermitsLockLossOnlyForSilencedOwners) {
  Hold hold = make_hold(10, 10);
  hold.is_lost = true;
  write_history({.owner = 1}, {hold});
  write_history({.owner = 2, .may_lose_locks = true}, {hold});
  const CheckResult result = run_check();
  EXPECT_EQ(result.lost_lock_count, 1);
  EXPECT_EQ(result.permitted_loss_count, 1);
}

TEST_F(CheckerTest, RoundTripsHoldsCompactly) {
  const Header header{.owner = 3, .clock_id = UINT64_MAX, .unix_offset = -5};
  std::vector<Hold> holds = {make_update(1LL << 60, {9, 4}), make_shared(make_hold(0, 0, 0, 1))};
  for (int index = 0; index < 200'000; ++index) {
    holds.push_back(make_hold(index * 5'000'000LL, index * 5'000'000LL + 90, index % 12800 * 4096));
  }
  const auto path = write_history(header, holds);
  std::vector<Hold> decoded;
  EXPECT_EQ(read_history(path, [&](const Header&, const Hold& hold) { decoded.push_back(hold); }),
            header);
  EXPECT_TRUE(decoded == holds);
  EXPECT_LT(std::filesystem::file_size(path), 13 * holds.size());
}

TEST_F(CheckerTest, RejectsMissingTruncatedAndDuplicateInput) {
  EXPECT_THAT(check_histories({directory_}).error(), HasSubstr("no .history file"));
  EXPECT_FALSE(check_histories({directory_ / "absent"}));
  const auto path = write_history({.owner = 1}, {make_update(10, {}), make_hold(20, 30)});
  EXPECT_THAT(check_histories({directory_, directory_}).error(), HasSubstr("owner=1"));
  for (auto size = std::filesystem::file_size(path); size-- > 0;) {
    std::filesystem::resize_file(path, size);
    EXPECT_FALSE(check_histories({directory_})) << "size=" << size;
  }
  std::ofstream(path) << "rangefs history\n\x02";
  EXPECT_THAT(check_histories({directory_}).error(), HasSubstr("format version 2"));
}

}  // namespace
}  // namespace rangefs::history
