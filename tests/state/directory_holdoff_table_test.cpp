#include "state/model/directory_holdoff_table.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr FileId kDirectory = 7;
constexpr TimePoint kStart{1h};

TEST(DirectoryHoldoffTableTest, AChangeHoldsOffOnlyOtherClientsAndOnlyItsDirectory) {
  DirectoryHoldoffTable table;
  table.record_change(kDirectory, 1, kStart);
  EXPECT_FALSE(table.is_contended(kDirectory, 1, kStart));
  EXPECT_FALSE(table.is_contended(kDirectory + 1, 2, kStart));
  EXPECT_TRUE(table.is_contended(kDirectory, 2, kStart + 99ms));
  EXPECT_FALSE(table.is_contended(kDirectory, 2, kStart + 100ms));
}

TEST(DirectoryHoldoffTableTest, AClientsOwnChangeDoesNotEndTheHoldoffOfAnother) {
  DirectoryHoldoffTable table;
  table.record_change(kDirectory, 1, kStart);
  table.record_change(kDirectory, 2, kStart + 10ms);
  EXPECT_TRUE(table.is_contended(kDirectory, 2, kStart + 99ms));
  EXPECT_FALSE(table.is_contended(kDirectory, 2, kStart + 100ms));
  EXPECT_TRUE(table.is_contended(kDirectory, 1, kStart + 109ms));
}

}  // namespace
}  // namespace rangefs
