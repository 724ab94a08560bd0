#include "posix/locks/exclusive_lock_table.h"

#include <gtest/gtest.h>

namespace rangefs::posix {
namespace {

TEST(ExclusiveLockTableTest, OwnerHasALockUntilItsLastByteIsReleased) {
  ExclusiveLockTable table;
  table.record_change(1, {10, client::kToEndOfFile}, /*is_exclusive=*/true);
  EXPECT_FALSE(table.has_lock(2));
  for (const client::Range range :
       {client::Range{20, 10}, {0, 19}, {25, client::kToEndOfFile}, {19, 1}}) {
    EXPECT_TRUE(table.has_lock(1));
    table.record_change(1, range, /*is_exclusive=*/false);
  }
  EXPECT_FALSE(table.has_lock(1));
}

TEST(ExclusiveLockTableTest, ListsThePartsOfARangeThatTheOwnerLacks) {
  using Ranges = std::vector<client::Range>;
  ExclusiveLockTable table;
  table.record_change(1, {10, 10}, /*is_exclusive=*/true);
  table.record_change(1, {30, 10}, /*is_exclusive=*/true);
  EXPECT_EQ(table.list_other_ranges(1, {}),
            (Ranges{{0, 10}, {20, 10}, {40, client::kToEndOfFile}}));
  EXPECT_EQ(table.list_other_ranges(1, {15, 20}), (Ranges{{20, 10}}));
  EXPECT_EQ(table.list_other_ranges(1, {22, 3}), (Ranges{{22, 3}}));
  EXPECT_EQ(table.list_other_ranges(1, {10, 10}), Ranges{});
  EXPECT_EQ(table.list_other_ranges(2, {10, 10}), (Ranges{{10, 10}}));
}

}  // namespace
}  // namespace rangefs::posix
