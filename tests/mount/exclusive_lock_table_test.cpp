#include "mount/locks/exclusive_lock_table.h"

#include <gtest/gtest.h>

namespace rangefs::mount {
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

}  // namespace
}  // namespace rangefs::mount
