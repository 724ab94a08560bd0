#include "locks/lock_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace rangefs {
namespace {

using ::testing::ElementsAre;

constexpr OwnerId kFirstOwner{1};
constexpr OwnerId kSecondOwner{2};
constexpr LockKind kShared = LockKind::kShared;
constexpr LockKind kExclusive = LockKind::kExclusive;
constexpr uint64_t kLastOffset = LockRange::kLastOffset;

TEST(LockRangeTest, ConvertsNfsLengths) {
  EXPECT_EQ(LockRange::from_length(4096, 4096), (LockRange{4096, 8191}));
  EXPECT_EQ(LockRange::from_length(7, kLastOffset), (LockRange{7, kLastOffset}));
  EXPECT_EQ(LockRange::from_length(7, kLastOffset - 7), (LockRange{7, kLastOffset}));
  EXPECT_EQ(LockRange::from_length(7, kLastOffset - 8), (LockRange{7, kLastOffset - 2}));
  EXPECT_EQ(LockRange::from_length(kLastOffset, kLastOffset),
            (LockRange{kLastOffset - 1, kLastOffset}));
  EXPECT_EQ(LockRange::from_length(7, 0), std::nullopt);
  EXPECT_EQ(LockRange::from_length(2, kLastOffset - 1), std::nullopt);
  EXPECT_EQ((LockRange{7, kLastOffset}).get_length(), kLastOffset);
}

TEST(LockTableTest, DowngradeSplitsAndUpgradeMerges) {
  LockTable table;
  ASSERT_TRUE(table.acquire_lock({kFirstOwner, {}, kExclusive}));
  ASSERT_TRUE(table.acquire_lock({kFirstOwner, {10, 19}, kShared}));
  EXPECT_THAT(table.list_locks(kFirstOwner),
              ElementsAre(HeldLock{kFirstOwner, {0, 9}, kExclusive},
                          HeldLock{kFirstOwner, {10, 19}, kShared},
                          HeldLock{kFirstOwner, {20, kLastOffset}, kExclusive}));
  ASSERT_TRUE(table.acquire_lock({kFirstOwner, {10, 19}, kExclusive}));
  EXPECT_THAT(table.list_locks(), ElementsAre(HeldLock{kFirstOwner, {}, kExclusive}));
}

TEST(LockTableTest, FindsOneForeignLockAmongManyOwnLocks) {
  constexpr uint64_t kLockCount = 100'000;
  LockTable table;
  for (uint64_t index = 0; index < kLockCount; ++index) {
    ASSERT_TRUE(table.acquire_lock({kFirstOwner, {4 * index, 4 * index + 1}, kShared}));
  }
  const HeldLock foreign{kSecondOwner, {1234, 1234}, kShared};
  ASSERT_TRUE(table.acquire_lock(foreign));
  EXPECT_EQ(table.acquire_lock({kFirstOwner, {}, kExclusive}), tl::make_unexpected(foreign));
  EXPECT_EQ(table.get_lock_count(), kLockCount + 1);
  table.release_owner(kFirstOwner);
  EXPECT_THAT(table.list_locks(), ElementsAre(foreign));
}

/// The reference model: one lock kind for each owner and byte, starting at `base_offset`.
class ByteModel {
 public:
  ByteModel(size_t owner_count, uint64_t base_offset, size_t byte_count)
      : base_offset_(base_offset), kinds_(owner_count, Bytes(byte_count)) {}

  void set_range(OwnerId owner, LockRange range, std::optional<LockKind> kind) {
    std::fill_n(kinds_[static_cast<size_t>(owner)].begin() + (range.first - base_offset_),
                range.last - range.first + 1, kind);
  }

  [[nodiscard]] bool has_conflict(const HeldLock& lock) const {
    for (size_t owner = 0; owner < kinds_.size(); ++owner) {
      if (OwnerId{owner} == lock.owner) continue;
      for (size_t index = lock.range.first - base_offset_; index <= lock.range.last - base_offset_;
           ++index) {
        const auto kind = kinds_[owner][index];
        if (kind && (kind == kExclusive || lock.kind == kExclusive)) return true;
      }
    }
    return false;
  }

  [[nodiscard]] std::vector<HeldLock> list_locks(OwnerId owner, LockRange range = {}) const {
    std::vector<HeldLock> locks;
    std::optional<LockKind> previous_kind;
    uint64_t offset = base_offset_;
    for (const auto kind : kinds_[static_cast<size_t>(owner)]) {
      if (kind && kind != previous_kind) locks.push_back({owner, {offset, offset}, *kind});
      if (kind) locks.back().range.last = offset;
      previous_kind = kind;
      ++offset;
    }
    std::erase_if(locks, [&](const HeldLock& held) { return !held.range.overlaps(range); });
    return locks;
  }

 private:
  using Bytes = std::vector<std::optional<LockKind>>;
  uint64_t base_offset_;
  std::vector<Bytes> kinds_;
};

/// Runs 3,000 random operations and raises `peak_lock_count` to the largest table size.
void compare_with_model(uint64_t seed, size_t& peak_lock_count) {
  std::mt19937_64 random(seed);
  const size_t owner_count = 1 + random() % 12;
  const size_t byte_count = seed % 3 == 0 ? 24 : 1200;
  const uint64_t base_offset = seed % 2 == 0 ? 0 : kLastOffset - byte_count + 1;
  const uint64_t shared_percent = 10 + random() % 90;
  ByteModel model(owner_count, base_offset, byte_count);
  LockTable table;
  for (int step = 0; step < 3000; ++step) {
    // The table grows for 1,000 steps and shrinks for 500, across both size limits.
    const bool is_growing = step % 1500 < 1000;
    const uint64_t maximum_length = random() % (is_growing ? 100 : 4) == 0 ? byte_count : 4;
    const uint64_t first = random() % byte_count;
    const uint64_t last = std::min(byte_count - 1, first + random() % maximum_length);
    const HeldLock lock{OwnerId{random() % owner_count},
                        {base_offset + first, base_offset + last},
                        random() % 100 < shared_percent ? kShared : kExclusive};
    ASSERT_EQ(table.list_locks(lock.owner, lock.range), model.list_locks(lock.owner, lock.range));
    ASSERT_EQ(table.find_conflict(lock).has_value(), model.has_conflict(lock)) << "step=" << step;
    if (const auto found = table.find_conflict(lock);
        found && found->range.first > lock.range.first) {
      ASSERT_FALSE(
          model.has_conflict({lock.owner, {lock.range.first, found->range.first - 1}, lock.kind}));
    }
    if (random() % 100 >= (is_growing ? 85 : 10)) {
      table.release_lock(lock.owner, lock.range);
      model.set_range(lock.owner, lock.range, std::nullopt);
    } else if (const auto result = table.acquire_lock(lock)) {
      ASSERT_FALSE(model.has_conflict(lock)) << "step=" << step;
      model.set_range(lock.owner, lock.range, lock.kind);
    } else {
      ASSERT_TRUE(result.error().conflicts_with(lock)) << "step=" << step;
      ASSERT_THAT(model.list_locks(result.error().owner), ::testing::Contains(result.error()));
    }
    const auto expected_locks = model.list_locks(lock.owner);
    ASSERT_EQ(table.list_locks(lock.owner), expected_locks) << "step=" << step;
    ASSERT_EQ(table.has_locks(lock.owner), !expected_locks.empty());
    peak_lock_count = std::max(peak_lock_count, table.get_lock_count());
    if (step % 25 == 0) {
      std::vector<HeldLock> overlapping_locks = table.list_locks();
      std::erase_if(overlapping_locks,
                    [&](const HeldLock& held) { return !held.range.overlaps(lock.range); });
      ASSERT_TRUE(
          std::ranges::is_permutation(table.list_overlapping_locks(lock.range), overlapping_locks));
    }
    if (step % 250 != 0) continue;
    table = LockTable(table);
    size_t expected_count = 0;
    for (size_t owner = 0; owner < owner_count; ++owner) {
      expected_count += model.list_locks(OwnerId{owner}).size();
    }
    ASSERT_EQ(table.get_lock_count(), expected_count);
    ASSERT_EQ(table.list_locks().size(), expected_count);
  }
}

TEST(LockTableTest, MatchesByteModel) {
  size_t peak_lock_count = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    ASSERT_NO_FATAL_FAILURE(compare_with_model(seed, peak_lock_count)) << "seed=" << seed;
  }
  EXPECT_GT(peak_lock_count, 256U) << "no seed reached the indexed representation";
}

}  // namespace
}  // namespace rangefs
