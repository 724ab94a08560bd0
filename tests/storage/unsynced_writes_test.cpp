#include "storage/directory/unsynced_writes.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace rangefs {
namespace {

constexpr uint64_t kRegionSize = UnsyncedWrites::kRegionSize;
constexpr uint64_t kFileSize = 16 * kRegionSize;

using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;

/// The first region and the region count of each range.
Ranges take_region_ranges(UnsyncedWrites& writes) {
  Ranges ranges;
  for (const DataExtent range : writes.take_sync_ranges()) {
    ranges.emplace_back(range.offset / kRegionSize, range.length / kRegionSize);
  }
  return ranges;
}

void add_regions(UnsyncedWrites& writes, std::initializer_list<uint64_t> regions) {
  for (const uint64_t region : regions) writes.add_write({region * kRegionSize, kRegionSize});
}

TEST(UnsyncedWritesTest, ASyncAvoidsOnlyALargeBacklogOfLaterWrites) {
  UnsyncedWrites writes{kFileSize};
  const auto seal_regions = [&] {
    add_regions(writes, {1, 3, 6, 15, 16, 40});
    writes.seal_writes();
    while (writes.take_batch(writes.get_sealed_size(), 1)) {
    }
  };
  seal_regions();
  add_regions(writes, {4});
  EXPECT_EQ(take_region_ranges(writes), (Ranges{{0, 16}, {16, 16}, {32, 16}}));
  seal_regions();
  add_regions(writes, {5, 6, 20});
  EXPECT_EQ(take_region_ranges(writes), (Ranges{{1, 4}, {6, 10}, {16, 1}, {32, 16}}));
  EXPECT_EQ(take_region_ranges(writes), Ranges{});
}

TEST(UnsyncedWritesTest, BatchesCoverEachWriteInOrderAndSyncsEachSealedOne) {
  std::mt19937_64 random{1};
  UnsyncedWrites writes{kFileSize};
  std::deque<DataExtent> queued;
  std::set<uint64_t> unsealed_offsets;
  std::set<uint64_t> sealed_offsets;
  uint64_t taken_size = 0;
  for (uint64_t step = 0, offset = 0; step < 100'000; ++step) {
    const uint64_t choice = random() % 100;
    if (choice < 60) {
      const uint64_t size = kRegionSize / 16;
      offset =
          (offset + (random() % 4 == 0 ? random() : 1 + random() % 2) * size) % (4 * kFileSize);
      writes.add_write({offset, size});
      queued.push_back({offset, size});
      unsealed_offsets.insert(offset);
    } else if (choice < 96) {
      const auto batch = writes.take_batch(writes.get_added_size(), random() % (kRegionSize / 6));
      ASSERT_EQ(batch.has_value(), !queued.empty());
      for (; batch && taken_size < batch->end_size; queued.pop_front()) {
        ASSERT_GE(queued.front().offset, batch->extent.offset);
        ASSERT_LE(queued.front().offset + queued.front().length,
                  batch->extent.offset + batch->extent.length);
        taken_size += queued.front().length;
      }
    } else if (choice < 98) {
      writes.seal_writes();
      sealed_offsets.merge(std::exchange(unsealed_offsets, {}));
    } else {
      for (const DataExtent range : writes.take_sync_ranges()) {
        ASSERT_LE(range.offset % kFileSize + range.length, kFileSize);
        sealed_offsets.erase(sealed_offsets.lower_bound(range.offset),
                             sealed_offsets.lower_bound(range.offset + range.length));
      }
      ASSERT_TRUE(sealed_offsets.empty()) << step;
    }
  }
}

}  // namespace
}  // namespace rangefs
