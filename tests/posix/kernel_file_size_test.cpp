#include "posix/files/kernel_file_size.h"

#include <gtest/gtest.h>

namespace rangefs::posix {
namespace {

void refresh_to_size(KernelFileSize& kernel_size, uint64_t size) {
  kernel_size.refresh_sizes([&] {
    kernel_size.record_report(size);
    return true;
  });
}

TEST(KernelFileSizeTest, EveryReplacedSizeIsAnAppendOffsetUntilABarrier) {
  constexpr uint64_t kSizeCount = 4 * SizeSet::kMaxRangeCount;
  KernelFileSize kernel_size;
  for (uint64_t index = 1; index <= kSizeCount; ++index) refresh_to_size(kernel_size, 10 * index);
  EXPECT_TRUE(kernel_size.is_exactly(10 * kSizeCount));
  EXPECT_TRUE(kernel_size.needs_barrier());
  for (uint64_t index = 1; index <= kSizeCount; ++index) {
    EXPECT_TRUE(kernel_size.may_be_append_offset(10 * index)) << "index=" << index;
  }
  kernel_size.record_absence_of_writes();
  for (uint64_t offset = 0; offset <= 10 * kSizeCount; ++offset) {
    EXPECT_EQ(kernel_size.may_be_append_offset(offset), offset == 10 * kSizeCount);
  }
}

TEST(KernelFileSizeTest, OnlyAnAnsweredWriteReplacesTheBarrier) {
  for (const bool is_abandoned : {false, true}) {
    KernelFileSize kernel_size;
    kernel_size.record_report(10);
    kernel_size.begin_write();
    refresh_to_size(kernel_size, 20);
    EXPECT_FALSE(kernel_size.needs_barrier());
    kernel_size.end_write(is_abandoned);
    EXPECT_EQ(kernel_size.may_be_append_offset(10), is_abandoned);
  }
}

TEST(KernelFileSizeTest, ARestoredSizeNeedsARefreshThatBeginsAfterItsCall) {
  KernelFileSize kernel_size;
  kernel_size.record_report(8);
  kernel_size.record_forced_size(8);
  kernel_size.refresh_sizes([&] {
    kernel_size.record_report(16);
    kernel_size.record_locked_request();
    return true;
  });
  EXPECT_FALSE(kernel_size.has_unfinished_call());
  EXPECT_TRUE(kernel_size.may_have_undone_refresh());
  kernel_size.refresh_sizes([] { return false; });
  EXPECT_TRUE(kernel_size.may_have_undone_refresh());
  refresh_to_size(kernel_size, 16);
  EXPECT_FALSE(kernel_size.may_have_undone_refresh());
}

TEST(KernelFileSizeTest, EachPreemptedWriteCanRaiseALaterSize) {
  KernelFileSize kernel_size;
  kernel_size.record_report(100);
  kernel_size.record_write(37);
  kernel_size.record_write(50);
  refresh_to_size(kernel_size, 0);
  EXPECT_TRUE(kernel_size.has_unfinished_call());
  kernel_size.record_absence_of_writes();
  for (const uint64_t size : {0, 37, 50}) EXPECT_TRUE(kernel_size.may_be_append_offset(size));
  refresh_to_size(kernel_size, 0);
  EXPECT_TRUE(kernel_size.is_exactly(0));
}

TEST(KernelFileSizeTest, NextPartOfAnAppendFollowsItsReplacedOffset) {
  KernelFileSize kernel_size;
  kernel_size.record_report(10);
  refresh_to_size(kernel_size, 1000);
  kernel_size.record_write(266, /*may_be_append=*/true);
  EXPECT_TRUE(kernel_size.may_be_append_offset(266));
  EXPECT_FALSE(kernel_size.may_be_append_offset(10));
}

}  // namespace
}  // namespace rangefs::posix
