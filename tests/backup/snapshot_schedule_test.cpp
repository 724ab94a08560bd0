#include <gmock/gmock.h>

#include "backup/snapshot_schedules.h"
#include "storage/store_fixture.h"

namespace rangefs {
namespace {

using testing::ElementsAre;

constexpr int64_t kSecondsPerHour = 3600;

class SnapshotScheduleTest : public SteppedStoreTest {
 protected:
  SnapshotScheduleTest() {
    options_.wall_clock = [this] { return Timestamp{time_seconds_}; };
    restart_after_power_loss();
  }

  /// Runs the schedules at that many hours after the start of 1970, and returns the snapshots.
  std::vector<std::string> run_at_hour(int64_t hour, bool is_failing = false) {
    time_seconds_ = hour * kSecondsPerHour;
    const auto failures = run_snapshot_schedules(
        *store_, [&](const std::string& name) -> tl::expected<void, std::string> {
          if (is_failing) return tl::make_unexpected("refused");
          EXPECT_TRUE(store_->create_named_snapshot(name));
          return {};
        });
    EXPECT_EQ(failures.size(), is_failing ? 1 : 0);
    store_->run_pending_tasks();
    std::vector<std::string> names;
    for (const NamedSnapshot& snapshot : store_->list_named_snapshots())
      names.push_back(snapshot.name);
    return names;
  }

  bool set_schedule(const char* name, const char* every, const char* keep,
                    const char* at = "00:00") {
    return set_snapshot_schedule(*store_,
                                 {{"name", name}, {"every", every}, {"keep", keep}, {"at", at}})
        .has_value();
  }

  int64_t time_seconds_ = 0;
};

TEST_F(SnapshotScheduleTest, TakesOneSnapshotInEachIntervalAndKeepsTheNewest) {
  store_->create_named_snapshot("daily.manual").value();
  ASSERT_TRUE(set_schedule("daily", "1d", "2", "22:00"));
  EXPECT_THAT(run_at_hour(30), ElementsAre("daily.manual", "daily.1970-01-02T0600Z"));
  EXPECT_EQ(run_at_hour(45).size(), 2);
  EXPECT_EQ(run_at_hour(46).back(), "daily.1970-01-02T2200Z");
  restart_after_power_loss();
  EXPECT_EQ(run_at_hour(47).size(), 3);
  EXPECT_EQ(run_at_hour(200, /*is_failing=*/true).size(), 3);
  EXPECT_THAT(run_at_hour(201),
              ElementsAre("daily.manual", "daily.1970-01-02T2200Z", "daily.1970-01-09T0900Z"));

  store_->delete_named_snapshot("daily.1970-01-09T0900Z").value();
  EXPECT_EQ(run_at_hour(202).size(), 2);
  ASSERT_TRUE(remove_snapshot_schedule(*store_, "daily"));
  EXPECT_EQ(run_at_hour(300).size(), 2);
}

TEST_F(SnapshotScheduleTest, AWrongClockCostsOneSnapshot) {
  ASSERT_TRUE(set_schedule("hourly", "1h", "3"));
  for (const int64_t hour : {1, 2, 100000, 2}) run_at_hour(hour);
  EXPECT_THAT(run_at_hour(3),
              ElementsAre("hourly.1981-05-29T1600Z", "hourly.1970-01-01T0200Z.repeat-2",
                          "hourly.1970-01-01T0300Z"));
}

TEST_F(SnapshotScheduleTest, RefusesBadSchedules) {
  for (const char* name : {"", "-a", "a.b", "a/b"}) EXPECT_FALSE(set_schedule(name, "1h", "1"));
  for (const char* every : {"", "h", "0h", "1", "1s", "-1h", "1001d"}) {
    EXPECT_FALSE(set_schedule("a", every, "1")) << every;
  }
  for (const char* keep : {"", "0", "-1", "1000"}) EXPECT_FALSE(set_schedule("a", "1h", keep));
  for (const char* at : {"", "24:00", "7", "infinite-past"})
    EXPECT_FALSE(set_schedule("a", "1h", "1", at));
  EXPECT_TRUE(set_schedule("a", "1h", "999"));
  EXPECT_FALSE(set_schedule("b", "1h", "1"));
  EXPECT_FALSE(remove_snapshot_schedule(*store_, "b"));
}

}  // namespace
}  // namespace rangefs
