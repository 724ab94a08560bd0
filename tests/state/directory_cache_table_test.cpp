#include "state/model/directory_cache_table.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr nfs::DirectoryPart kContents{7};
constexpr nfs::DirectoryPart kLocation{.directory_id = 7, .is_location = true};
constexpr uint64_t kHolder = 1;
constexpr uint64_t kChanger = 2;
constexpr TimePoint kNow{100s};

class DirectoryCacheTableTest : public ::testing::Test {
 protected:
  nfs::CacheDirectoryResult renew_lease(TimePoint now, const nfs::CacheDirectoryArgs& args = {}) {
    return table_.renew_lease(kHolder, {}, args, now);
  }
  bool request_part(nfs::DirectoryPart part, TimePoint now) {
    renew_lease(now);
    return table_.try_grant_part(kHolder, part, now);
  }
  DirectoryCacheTable::Change request_change(nfs::DirectoryPart part, TimePoint now,
                                             uint64_t client_serial = kChanger) {
    return table_.request_change(client_serial, {&part, 1}, now);
  }

  DirectoryCacheTable table_{500ms, 1000};
};

TEST_F(DirectoryCacheTableTest, ChangeRecallsOnlyItsPartsFromOtherClients) {
  ASSERT_TRUE(request_part(kLocation, kNow));
  EXPECT_LE(request_change(kContents, kNow).ready_time, kNow);
  EXPECT_LE(request_change(kLocation, kNow, kHolder).ready_time, kNow);
  const auto change = request_change(kLocation, kNow);
  ASSERT_EQ(change.recalls.size(), 1);
  EXPECT_TRUE(table_.record_answer(change.recalls[0].second, kNow + 30ms));
  EXPECT_EQ(request_change(kLocation, kNow + 1ms).ready_time, kNow + 30ms);
}

TEST_F(DirectoryCacheTableTest, RenewalCarriesAnUnansweredRecallAndDoesNotDelayTheChange) {
  ASSERT_TRUE(request_part(kContents, kNow));
  ASSERT_EQ(request_change(kContents, kNow).ready_time, kNow + 500ms);
  const auto renewal = renew_lease(kNow + 400ms);
  ASSERT_EQ(renewal.recalls.size(), 1);
  EXPECT_EQ(renewal.recalls[0].part, kContents);
  EXPECT_FALSE(request_part(kContents, kNow + 400ms));
  EXPECT_EQ(request_change(kContents, kNow + 500ms).ready_time, kNow + 500ms);
  EXPECT_EQ(renew_lease(kNow + 1s).recalls.size(), 1) << "the first reply may have been lost";
  EXPECT_TRUE(
      renew_lease(kNow + 1s, {{}, renewal.epoch, renewal.recalls[0].serial}).recalls.empty());
  EXPECT_TRUE(request_part(kContents, kNow + 1s));
}

TEST_F(DirectoryCacheTableTest, IdleHolderCostsNoCallbackAndNoWait) {
  ASSERT_TRUE(request_part(kContents, kNow));
  const auto change = request_change(kContents, kNow + 500ms);
  EXPECT_LE(change.ready_time, kNow + 500ms);
  EXPECT_TRUE(change.recalls.empty());
  EXPECT_EQ(renew_lease(kNow + 1h).recalls.size(), 1);
}

TEST_F(DirectoryCacheTableTest, LateAnswerDoesNotReleaseALaterGrant) {
  ASSERT_TRUE(request_part(kContents, kNow));
  const nfs::DirectoryRecall recall = request_change(kContents, kNow).recalls.at(0).second;
  ASSERT_TRUE(request_part(kContents, kNow + 1s));
  ASSERT_EQ(request_change(kContents, kNow + 1s).recalls.size(), 1);
  EXPECT_FALSE(table_.record_answer(recall, {}));
  EXPECT_EQ(request_change(kContents, kNow + 1s).ready_time, kNow + 1500ms);
}

TEST_F(DirectoryCacheTableTest, HonorsTheLeasesOfEarlierEpochsAndInstances) {
  const uint64_t epoch = renew_lease(kNow).epoch;
  ASSERT_TRUE(request_part(kContents, kNow));
  EXPECT_EQ(table_.end_epochs(), kNow + 500ms);
  EXPECT_NE(renew_lease(kNow + 100ms).epoch, epoch);
  EXPECT_EQ(request_change(kContents, kNow + 100ms).ready_time, kNow + 500ms);
  table_.inherit_leases(kNow + 1s);
  EXPECT_EQ(request_change(kLocation, kNow + 1s).ready_time, kNow + 1500ms);
}

TEST_F(DirectoryCacheTableTest, WalkOfALargeTreeTakesBoundedMemory) {
  for (uint64_t id = 1; id < 10 * DirectoryCacheTable::kMaxGrantCountPerEpoch; ++id) {
    ASSERT_TRUE(request_part({id}, kNow + id * 1ms));
    ASSERT_LE(table_.get_grant_count(), 2 * DirectoryCacheTable::kMaxGrantCountPerEpoch);
  }
}

}  // namespace
}  // namespace rangefs
