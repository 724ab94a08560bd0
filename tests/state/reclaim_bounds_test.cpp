#include "state/model/reclaim_bounds.h"

#include "state/model/lock_pace_table.h"
#include "state/protocol_fixture.h"
#include "wire/change_types.h"
#include "wire/extensions.h"
#include "wire/prefetch_types.h"
#include "wire/range_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kUndelegated = kShareBoth | kWantNoDelegation;
constexpr uint64_t kFileRecordCount = 8192;

TEST(BoundsExtentTest, MergesTouchingRangesAndThenTheShortestGaps) {
  ReclaimBounds bounds = ReclaimBounds::make_empty();
  bounds.add_ranges(std::array<LockRange, 3>{{{20, LockRange::kLastOffset}, {0, 9}, {10, 18}}});
  EXPECT_EQ(bounds.extents, (ReclaimBounds::Extents{{0, 18}, {20, LockRange::kLastOffset}}));

  bounds = ReclaimBounds::make_empty();
  std::vector<LockRange> ranges{{5, 5}, {1503, 1503}};
  for (uint64_t index = 0; index < ReclaimBounds::kMaxExtentCount; ++index) {
    ranges.push_back({100 * index, 100 * index});
  }
  bounds.add_ranges(ranges);
  ASSERT_EQ(bounds.extents.size(), ReclaimBounds::kMaxExtentCount);
  EXPECT_EQ(bounds.extents.front(), (LockRange{0, 5}));
  EXPECT_EQ(bounds.extents.back(), (LockRange{1500, 1503}));
  EXPECT_FALSE(bounds.overlaps({6, 99}));
}

TEST(LockPaceTableTest, FollowsOneProcessThroughItsOwners) {
  const auto table = std::make_unique<LockPaceTable>();
  TimePoint now;
  for (uint64_t count = 1; count <= LockPaceTable::kMinRequestCount; ++count) {
    const std::string owner = "pid 7 owner " + std::to_string(count % 8) + ".1";
    EXPECT_EQ(table->record_lock(1, owner, now), count == LockPaceTable::kMinRequestCount);
    table->record_unlock(1, owner, now += 20ms);
    now += 1ms;
  }
  EXPECT_FALSE(table->record_lock(1, "pid 8 owner 1.1", now));
  EXPECT_FALSE(table->record_lock(1, "pid 7 owner 1.1", now + 5ms));
}

/// `mount_` and `clerk_` are library clients with one file open, and no delegation.
class ReclaimBoundsTest : public ProtocolTest {
 protected:
  ReclaimBoundsTest() {
    visited_ = clerk_.open_file("ledger", kUndelegated);
    EXPECT_EQ(clerk_.get_reply(send_write(kFileRecordCount)).status, Status::kOk);
    mount_.call_server(ExtensionsArgs{});
    held_ = mount_.open_file("ledger", kUndelegated);
  }

  /// Only `clerk_` returns. The log is durable before the crash.
  void restart_without_mount() {
    clerk_.call_server(PutFhArgs{visited_.filehandle}, CommitArgs{});
    restart_server();
    clerk_.establish_session();
    clerk_.call_server(ExtensionsArgs{kExtensionsVersion1});
    visited_ = clerk_.get_opened_file(clerk_.send_reclaim(visited_));
    clerk_.complete_reclaims();
  }
  void reclaim_open() {
    mount_.establish_session();
    held_ = mount_.get_opened_file(mount_.send_reclaim(held_));
  }
  template <typename Args>
  uint32_t send_by_clerk(const Args& args) {
    return clerk_.send_request(PutFhArgs{visited_.filehandle}, args);
  }
  uint32_t send_write(uint64_t record_index) {
    return send_by_clerk(
        WriteArgs{visited_.stateid, record_index * kRecordSize, Stability::kFileSync, "posted"});
  }
  uint32_t send_read(uint64_t record_index) {
    return send_by_clerk(ReadArgs{visited_.stateid, record_index * kRecordSize, kRecordSize});
  }
  bool is_served(uint32_t xid) {
    return clerk_.has_reply(xid) && clerk_.get_reply(xid).status == Status::kOk;
  }
  bool is_lock_granted(uint64_t record_index) {
    return is_served(clerk_.send_lock(visited_, record_index));
  }
  static RangeGetArgs make_range_request(const OpenFile& file) {
    return {.open_stateid = file.stateid,
            .sequence = 1,
            .is_exclusive = true,
            .max_foreign_access_count = UINT32_MAX};
  }
  int64_t get_widening_count() { return server->get_statistics().bounds_widenings; }

  TestClient& mount_ = add_client("mount", 1000, /*is_library=*/true);
  TestClient& clerk_ = add_client("clerk", 1000, /*is_library=*/true);
  OpenFile held_;
  OpenFile visited_;
};

TEST_F(ReclaimBoundsTest, AnAbsentOpenerBlocksOnlyWhatConflictsWithAnOpen) {
  advance_time(200ms);
  restart_without_mount();
  EXPECT_TRUE(is_lock_granted(0));
  EXPECT_TRUE(is_served(send_write(1)));
  TestClient& visitor = add_client("visitor");
  EXPECT_FALSE(visitor.open_file("ledger").delegation);

  EXPECT_FALSE(visitor.has_reply(visitor.send_open("ledger", kShareRead, kShareWrite)));
  EXPECT_FALSE(visitor.has_reply(visitor.send_truncating_open("ledger")));
  EXPECT_FALSE(visitor.has_reply(visitor.send_request(PutRootFhArgs{}, RemoveArgs{"ledger"})));
}

TEST_F(ReclaimBoundsTest, AnAbsentHolderBlocksOnlyItsLocksAndCanReclaimOnlyThose) {
  mount_.lock_record(held_, 1);
  mount_.lock_record(held_, 3);
  mount_.lock_record(held_, 5);
  mount_.unlock_record(held_, 3);
  restart_without_mount();
  EXPECT_TRUE(is_lock_granted(0));
  EXPECT_TRUE(is_served(send_write(3)));
  EXPECT_TRUE(is_served(send_read(1)));
  EXPECT_FALSE(is_served(send_write(1)));
  const uint32_t xid = clerk_.send_lock(visited_, 5);
  EXPECT_FALSE(clerk_.has_reply(xid));

  reclaim_open();
  EXPECT_EQ(mount_.lock_record(held_, 3, LockType::kWrite, true), Status::kReclaimBad);
  EXPECT_EQ(mount_.lock_record(held_, 5, LockType::kWrite, true), Status::kOk);
  OpenFile delegated = held_;
  delegated.delegation = held_.stateid;
  EXPECT_EQ(mount_.get_reply(mount_.send_reclaim(delegated)).status, Status::kReclaimBad);
  mount_.complete_reclaims();
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kDenied);
}

TEST_F(ReclaimBoundsTest, AWaiterProceedsWhileAnotherClientStaysAbsent) {
  TestClient& laptop = add_client("laptop", 1000, /*is_library=*/true);
  laptop.lock_record(laptop.open_file("ledger", kUndelegated), 7);
  mount_.lock_record(held_, 1);
  restart_without_mount();
  const uint32_t xid = clerk_.send_lock(visited_, 1);
  EXPECT_FALSE(clerk_.has_reply(xid));
  reclaim_open();
  mount_.complete_reclaims();
  EXPECT_TRUE(is_served(xid));
}

TEST_F(ReclaimBoundsTest, OnlyALaterLockOutsideTheBoundsWaitsForTheLog) {
  is_disk_stalled = true;
  EXPECT_EQ(mount_.lock_record(held_, 1), Status::kOk);
  const uint32_t first_xid = mount_.send_lock(held_, 2);
  const uint32_t second_xid = mount_.send_lock(held_, 2, LockType::kRead);
  EXPECT_FALSE(mount_.has_reply(first_xid));
  EXPECT_FALSE(mount_.has_reply(second_xid));
  is_disk_stalled = false;
  EXPECT_EQ(mount_.get_reply(first_xid).status, Status::kOk);
  EXPECT_EQ(get_widening_count(), 1);
}

TEST_F(ReclaimBoundsTest, ADeniedPollWritesNothing) {
  clerk_.lock_record(visited_, 1);
  advance_time(200ms);
  const LogPosition position = store->get_last_position();
  EXPECT_EQ(mount_.lock_record(held_, 1), Status::kDenied);
  EXPECT_EQ(store->get_last_position(), position);
}

TEST_F(ReclaimBoundsTest, AWaitersBoundsAreDurableBeforeItsTurn) {
  clerk_.lock_record(visited_, 1);
  advance_time(200ms);
  const uint32_t xid = mount_.send_lock(held_, 1, LockType::kBlockingWrite);
  mount_.lock_record(held_, 2);
  mount_.unlock_record(held_, 2);
  is_disk_stalled = true;
  clerk_.unlock_record(visited_, 1);
  EXPECT_EQ(mount_.get_reply(xid).status, Status::kOk);
}

TEST_F(ReclaimBoundsTest, AClosedLoopOverSeveralFilesSoonWritesNothing) {
  const std::array files{held_, mount_.open_file("second", kUndelegated),
                         mount_.open_file("third", kUndelegated)};
  const auto run_locks = [&](uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      mount_.unlock_record(files.at(index % files.size()), index);
    }
  };
  run_locks(LockPaceTable::kMinRequestCount + files.size());
  const LogPosition position = store->get_last_position();
  run_locks(100);
  EXPECT_EQ(store->get_last_position(), position);

  advance_time(1100ms);
  restart_without_mount();
  EXPECT_TRUE(is_lock_granted(0));
}

TEST_F(ReclaimBoundsTest, AnOwnerThatPausesKeepsExactBounds) {
  for (uint64_t index = 0; index < 4 * LockPaceTable::kMinRequestCount; ++index) {
    mount_.lock_record(held_, index);
    mount_.unlock_record(held_, index);
    advance_time(10ms);
  }
  restart_without_mount();
  EXPECT_TRUE(is_lock_granted(4 * LockPaceTable::kMinRequestCount - 1));
}

TEST_F(ReclaimBoundsTest, BoundsOutlastASlowReclaimAndASecondRestart) {
  mount_.lock_record(held_, 1);
  mount_.lock_record(held_, 2);
  restart_without_mount();
  reclaim_open();
  EXPECT_EQ(mount_.lock_record(held_, 1, LockType::kWrite, true), Status::kOk);
  server->trim_reclaim_bounds();
  restart_without_mount();
  reclaim_open();
  EXPECT_EQ(mount_.lock_record(held_, 2, LockType::kWrite, true), Status::kOk);
}

TEST_F(ReclaimBoundsTest, RangesLeaveHolesForAnAbsentClientsBounds) {
  mount_.lock_record(held_, 1);
  restart_without_mount();
  const auto result = clerk_.get_reply(send_by_clerk(make_range_request(visited_)))
                          .get_result<RangeGetResult>(Op::kRangeGet);
  ASSERT_EQ(result.extents.size(), 2);
  EXPECT_EQ(result.extents[0].range.last, kRecordSize - 1);
  EXPECT_EQ(result.extents[1].range.first, 2 * kRecordSize);
}

TEST_F(ReclaimBoundsTest, AGrantOfRangesWaitsForItsBounds) {
  advance_time(200ms);
  is_disk_stalled = true;
  EXPECT_FALSE(mount_.has_reply(
      mount_.send_request(PutFhArgs{held_.filehandle}, make_range_request(held_))));
}

TEST_F(ReclaimBoundsTest, ASwitchoverFreesTheHolesOfASilentRangeHolder) {
  clerk_.lock_record(visited_, 1);
  mount_.call_server(PutFhArgs{held_.filehandle}, make_range_request(held_));
  clerk_.unlock_record(visited_, 1);
  advance_time(2s, {&clerk_});
  server->trim_reclaim_bounds();
  restart_without_mount();
  EXPECT_TRUE(is_served(send_read(1)));
  EXPECT_TRUE(is_lock_granted(1));
  EXPECT_FALSE(is_served(send_read(2)));
  EXPECT_FALSE(is_lock_granted(2));
}

TEST_F(ReclaimBoundsTest, AnAbsentScannerBlocksOnlyBytesNearItsWindow) {
  advance_time(200ms);
  mount_.call_server(PutFhArgs{held_.filehandle},
                     WindowGetArgs{held_.stateid, 1, {kRecordSize, 3 * kRecordSize}, kRecordSize});
  restart_without_mount();
  EXPECT_TRUE(is_lock_granted(0));
  EXPECT_TRUE(is_lock_granted(kFileRecordCount - 1));
  EXPECT_FALSE(is_lock_granted(2));
}

TEST_F(ReclaimBoundsTest, AShareReservationBlocksTheWholeFile) {
  TestClient& reader = add_client("reader", 1000, /*is_library=*/true);
  reader.open_file("other", kShareRead | kWantNoDelegation);
  advance_time(200ms);
  reader.open_file("other", kShareRead | kWantNoDelegation, kShareWrite);
  advance_time(2s, {&clerk_});
  restart_without_mount();
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_open("other")));
}

TEST_F(ReclaimBoundsTest, AKernelClientBlocksTheFilesThatItMayHaveWrittenOrLocked) {
  TestClient& kernel = add_client("kernel");
  kernel.open_file("read", kShareRead | kWantNoDelegation);
  kernel.open_file("written", kUndelegated);
  const OpenFile locked = kernel.open_file("locked", kShareRead | kWantNoDelegation);
  advance_time(200ms);
  kernel.unlock_record(locked, 0, LockType::kRead);
  advance_time(2s, {&clerk_});
  restart_without_mount();
  EXPECT_TRUE(is_served(clerk_.send_open("read")));
  EXPECT_FALSE(is_served(clerk_.send_open("written")));
  EXPECT_FALSE(is_served(clerk_.send_open("locked")));
}

TEST_F(ReclaimBoundsTest, AnAppendWaitsASecondForAnAbsentMount) {
  advance_time(200ms);
  restart_without_mount();
  advance_time(500ms);
  const uint32_t xid = send_write(kFileRecordCount + 1);
  advance_time(480ms);
  EXPECT_FALSE(clerk_.has_reply(xid));
  advance_time(30ms);
  EXPECT_TRUE(is_served(xid));
}

TEST_F(ReclaimBoundsTest, ALockedWriteWaitsForTheLeaseOfAnAbsentMountsPages) {
  mount_.call_server(PutFhArgs{held_.filehandle}, WatchDataArgs{});
  advance_time(200ms);
  restart_without_mount();
  advance_time(500ms);
  EXPECT_TRUE(is_lock_granted(1));
  const uint32_t xid = send_write(1);
  advance_time(480ms);
  EXPECT_FALSE(clerk_.has_reply(xid));
  advance_time(30ms);
  EXPECT_TRUE(is_served(xid));
}

}  // namespace
}  // namespace rangefs::nfs
