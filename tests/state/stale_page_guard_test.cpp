#include "state/stale_page_guard.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

constexpr uint64_t kHolder = 1;
constexpr uint64_t kOther = 2;

std::unique_ptr<StalePageGuard> create_guard(LockRange range, LockKind kind) {
  LockTable locks;
  EXPECT_TRUE(locks.acquire_lock({OwnerId{1}, range, kind}));
  return StalePageGuard::create(kHolder, locks);
}

std::string merge_write(const StalePageGuard& guard, uint64_t client, uint64_t offset,
                        std::string_view data) {
  std::string buffer;
  return std::string{guard.merge_write(client, offset, data, buffer)};
}

TEST(StalePageGuardTest, ExistsOnlyForUnalignedExclusiveLocks) {
  EXPECT_FALSE(create_guard({4096, 8191}, LockKind::kExclusive));
  EXPECT_FALSE(create_guard({}, LockKind::kExclusive));
  EXPECT_FALSE(create_guard({4, 7}, LockKind::kShared));
  EXPECT_TRUE(create_guard({4, LockRange::kLastOffset}, LockKind::kExclusive));
}

TEST(StalePageGuardTest, KeepsNewerBytesOutsideTheLockInTheFirstFlush) {
  const auto guard = create_guard({4098, 4099}, LockKind::kExclusive);
  guard->record_write(kOther, 4095, "BBBBBB");
  EXPECT_EQ(merge_write(*guard, kHolder, 4094, "xx..AA.."), "xxBBAAB.");
  EXPECT_EQ(merge_write(*guard, kHolder, 4097, "AAAA"), "AAAA") << "not an extended write";
  EXPECT_EQ(merge_write(*guard, kOther, 4096, "CC"), "CC");
  guard->record_write(kHolder, 4096, "BBAAB.");
  EXPECT_EQ(merge_write(*guard, kHolder, 4096, "AAAAAA"), "AAAAAA");
}

}  // namespace
}  // namespace rangefs
