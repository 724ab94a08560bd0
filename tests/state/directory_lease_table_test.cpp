#include "state/model/directory_lease_table.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr FileId kDirectory = 7;
constexpr FileId kOtherDirectory = 8;
constexpr TimePoint kNow{100s};

TEST(DirectoryLeaseTableTest, ChangeWaitsOnlyForTheLeasesOfOtherClients) {
  DirectoryLeaseTable table{50ms, {}};
  ASSERT_EQ(table.grant_lease(kDirectory, 1, kNow), 50ms);
  ASSERT_EQ(table.grant_lease(kDirectory, 2, kNow + 10ms), 50ms);
  EXPECT_EQ(table.request_change(kOtherDirectory, 3, kNow + 20ms), 0ms);
  EXPECT_EQ(table.request_change(kDirectory, 3, kNow + 20ms), 40ms);
  EXPECT_EQ(table.request_change(kDirectory, 2, kNow + 20ms), 30ms);
  EXPECT_EQ(table.request_change(kDirectory, 2, kNow + 50ms), 0ms);
}

TEST(DirectoryLeaseTableTest, OnlyTheClientThatChangesADirectoryKeepsLeasingIt) {
  DirectoryLeaseTable table{50ms, {}};
  ASSERT_EQ(table.request_change(kDirectory, 1, kNow), 0ms);
  ASSERT_EQ(table.request_change(kDirectory, 2, kNow + 50ms), 0ms);
  EXPECT_EQ(table.grant_lease(kDirectory, 2, kNow + 99ms), 0ms);
  EXPECT_EQ(table.grant_lease(kDirectory, 2, kNow + 100ms), 50ms);
  EXPECT_EQ(table.grant_lease(kDirectory, 1, kNow + 100ms), 0ms);
}

TEST(DirectoryLeaseTableTest, RenewalsCannotStarveAChange) {
  DirectoryLeaseTable table{50ms, {}};
  ASSERT_EQ(table.grant_lease(kDirectory, 1, kNow), 50ms);
  ASSERT_EQ(table.request_change(kDirectory, 2, kNow), 50ms);
  EXPECT_EQ(table.grant_lease(kDirectory, 1, kNow + 25ms), 0ms);
  EXPECT_EQ(table.request_change(kDirectory, 2, kNow + 50ms), 0ms);
}

TEST(DirectoryLeaseTableTest, HonorsLeasesOfThePreviousInstanceAndOfRenamedEntries) {
  DirectoryLeaseTable table{50ms, kNow};
  EXPECT_EQ(table.request_change(kDirectory, 1, kNow + 10ms), 40ms);
  ASSERT_EQ(table.grant_lease(kDirectory, 1, kNow + 1s), 50ms);
  table.copy_lease(kDirectory, kOtherDirectory, 1);
  EXPECT_EQ(table.request_change(kOtherDirectory, 2, kNow + 1s), 50ms);
}

}  // namespace
}  // namespace rangefs
