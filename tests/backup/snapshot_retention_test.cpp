#include "backup/snapshot_retention.h"

#include <gmock/gmock.h>

#include "storage/store_fixture.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// The snapshot "closed" is taken on 1970-01-02.
class SnapshotRetentionTest : public SteppedStoreTest {
 protected:
  SnapshotRetentionTest() {
    options_.wall_clock = [this] { return Timestamp{wall_time_.count()}; };
    restart_after_power_loss();
    position_ = store_->create_named_snapshot("closed").value().position;
  }

  /// Returns the error, or nothing.
  std::string retain_until(const std::string& until) {
    return get_error(retention_.retain_snapshot(*store_, "closed", until, now_)).value_or("");
  }
  void advance_time(std::chrono::seconds duration) {
    wall_time_ += duration;
    now_ += duration;
    retention_.advance_clock(*store_, now_);
    commit_log();
  }
  std::optional<StoreError> try_deletion() {
    return get_error(store_->delete_named_snapshot("closed"));
  }

  std::chrono::seconds wall_time_ = 24h;
  TimePoint now_;
  LogPosition position_ = 0;
  SnapshotRetention retention_;
};

TEST_F(SnapshotRetentionTest, LastsThroughItsDateAndCanOnlyBeExtended) {
  ASSERT_EQ(retain_until("1970-01-03"), "");
  EXPECT_THAT(retain_until("1970-01-02"), HasSubstr("would shorten"));
  ASSERT_EQ(retain_until("1970-01-04"), "");
  advance_time(72h - 1s);
  EXPECT_EQ(try_deletion(), StoreError::kInvalid);
  advance_time(2s);
  EXPECT_EQ(format_retention_end(*store_, position_), std::nullopt);
  EXPECT_EQ(try_deletion(), std::nullopt);
  EXPECT_TRUE(store_->list_rows<SnapshotRetentionRow>().empty());
}

TEST_F(SnapshotRetentionTest, AClockThatJumpsAheadEndsNothingEarly) {
  ASSERT_EQ(retain_until("1970-01-03"), "");
  wall_time_ = 100 * 24h;
  advance_time(1h);
  EXPECT_EQ(try_deletion(), StoreError::kInvalid);
  // A later date that the wrong clock shows as close.
  ASSERT_EQ(retain_until("1970-04-11T01:00:01Z"), "");
  advance_time(1h);
  EXPECT_EQ(try_deletion(), StoreError::kInvalid);
}

TEST_F(SnapshotRetentionTest, AClockThatWasAheadAtTheCommandEndsNothingEarly) {
  wall_time_ = 9 * 24h;
  ASSERT_EQ(retain_until("1970-01-10"), "");
  wall_time_ = 24h;
  advance_time(48h);
  EXPECT_EQ(try_deletion(), StoreError::kInvalid);
  EXPECT_EQ(format_retention_end(*store_, position_), "1970-01-11T00:00:00Z");
}

TEST_F(SnapshotRetentionTest, SurvivesACrashAndCountsNoTimeFromBeforeIt) {
  retention_.advance_clock(*store_, now_);
  now_ += 100h;
  ASSERT_EQ(retain_until("1970-01-03"), "");
  advance_time(24h);
  restart_after_power_loss();
  store_->record_epoch_id();
  advance_time(48h);
  EXPECT_EQ(format_retention_end(*store_, position_), "1970-01-06T00:00:01Z");
  advance_time(24h);
  EXPECT_EQ(try_deletion(), StoreError::kInvalid);
  advance_time(1s);
  EXPECT_EQ(try_deletion(), std::nullopt);
}

TEST_F(SnapshotRetentionTest, AStoreWithoutARetentionLogsNothing) {
  const LogPosition position = store_->get_last_position();
  for (int count = 0; count < 2; ++count) advance_time(1h);
  EXPECT_EQ(store_->get_last_position(), position);
}

TEST_F(SnapshotRetentionTest, RefusesADateThatIsProbablyAMistake) {
  for (const char* until :
       {"", "7y", "1971-02-30", "1971-1-1", "infinite-future", "infinite-past"}) {
    EXPECT_THAT(retain_until(until), HasSubstr("must be a date")) << until;
  }
  EXPECT_THAT(retain_until("1970-01-01"), HasSubstr("must follow the server's time"));
  EXPECT_THAT(retain_until("2034-12-31"), HasSubstr("within 30 years"));
  wall_time_ = 1h;
  EXPECT_THAT(retain_until("1971-01-01"), HasSubstr("correct its clock"));
  EXPECT_EQ(try_deletion(), std::nullopt);
  EXPECT_THAT(retain_until("1971-01-01"), HasSubstr("there is no snapshot closed"));
}

}  // namespace
}  // namespace rangefs
