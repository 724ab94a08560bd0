#include "simulation/scenarios/simulated_cluster.h"

namespace rangefs::simulation {
namespace {

TEST_F(ServerScenario, AnAbsentHolderBlocksOnlyItsOwnFiles) {
  batch_job_.open_and_lock("held", 0);
  clerk_.open_file("held").expect_success();
  batch_job_.partition_host(kScenarioLease / 2);
  cut_all_power(100ms);
  advance_time(2s);

  clerk_.open_and_lock("other", 0);
  EXPECT_EQ(clerk_.lock_record("held", 0).wait_for(kScenarioLease), Outcome::kPending);
  batch_job_.write_record("held", 0, "reclaimed").expect_success();
}

TEST_F(ServerScenario, AnAbsentClientBlocksOnlyTheRecordsThatItHolds) {
  batch_job_.open_and_lock("ledger", 0);
  batch_job_.lock_record("ledger", 1).expect_success();
  batch_job_.unlock_record("ledger", 0).expect_success();
  clerk_.open_file("ledger").expect_success();
  batch_job_.partition_host(kScenarioLease / 2);
  cut_all_power(100ms);
  advance_time(2s);

  desktop_.open_and_lock("ledger", 0);
  EXPECT_EQ(clerk_.lock_record("ledger", 1).wait_for(kScenarioLease), Outcome::kPending);
  batch_job_.write_record("ledger", 1, "reclaimed").expect_success();
}

TEST_F(ServerScenario, AnAbsentOpenerBlocksNoLock) {
  batch_job_.open_file("ledger").expect_success();
  batch_job_.partition_host(kScenarioLease / 2);
  advance_time(500ms);
  cut_all_power(100ms);
  advance_time(2s);

  clerk_.open_and_lock("ledger", 0);
}

TEST_F(ServerScenario, ALaterLockSurvivesAPowerLossJustAfterItsGrant) {
  batch_job_.open_and_lock("ledger", 0);
  advance_time(1s);
  stall_all_disks(100ms);
  batch_job_.lock_record("ledger", 1).expect_success();
  cut_all_power(200ms);
  advance_time(3s);

  batch_job_.write_record("ledger", 1, "reclaimed").expect_success();
}

TEST_F(ServerScenario, LocksThatExceedOneCompoundAreAllReclaimed) {
  constexpr uint64_t kLockCount = 600;
  batch_job_.open_file("ledger").expect_success();
  for (uint64_t index = 0; index < kLockCount; ++index) {
    batch_job_.lock_record("ledger", 2 * index).expect_success();
  }
  clerk_.open_file("ledger").expect_success();
  cut_all_power(100ms);
  advance_time(2s);

  EXPECT_EQ(clerk_.lock_record("ledger", 2 * (kLockCount - 1), client::kNoWait).wait_for(1s),
            Outcome::kWouldBlock);
  batch_job_.write_record("ledger", 0, "reclaimed").expect_success();
}

TEST_F(ServerScenario, RangesReturnAfterAReclaimBeforeTheirNextUse) {
  desktop_.open_file("ledger").expect_success();
  for (uint64_t index = 0; index < 8; ++index) {
    desktop_.lock_record("ledger", index).expect_success();
    desktop_.unlock_record("ledger", index).expect_success();
  }
  clerk_.open_and_lock("ledger", 0);
  crash_primary(100ms);
  advance_time(1s);

  desktop_.partition_host(1s);
  desktop_.lock_record("ledger", 1).expect_success();
  EXPECT_EQ(desktop_.lock_record("ledger", 0, client::kNoWait).wait_for(2s), Outcome::kWouldBlock);
}

TEST_F(ServerScenario, AnUnansweredWriteKeepsTheOtherRecordsCached) {
  desktop_.open_file("ledger").expect_success();
  desktop_.write_record("ledger", 1, "cached").expect_success();
  stall_all_disks(100ms);
  const ScriptedCall write = desktop_.write_record("ledger", 0, "repeated");
  advance_time(10ms);
  cut_all_power(200ms);
  write.expect_success(3s);

  desktop_.partition_host(1s);
  EXPECT_EQ(desktop_.read_record("ledger", 1).expect_success(), "cached");
  EXPECT_EQ(desktop_.read_record("ledger", 0).expect_success(), "repeated");
}

TEST_F(ServerScenario, AStableWriteSurvivesTheLossOfBothMachines) {
  batch_job_.open_file("ledger").expect_success();
  stall_all_disks(100ms);
  batch_job_.write_record("ledger", 0, "posted").expect_success();
  batch_job_.kill_process(1h);
  cut_all_power(200ms);

  clerk_.open_file("ledger").expect_success(2 * kScenarioLease);
  EXPECT_EQ(clerk_.read_record("ledger", 0).expect_success(2 * kScenarioLease), "posted");
}

TEST_F(ServerScenario, ADeallocationSurvivesTheLossOfAnEarlierTruncation) {
  batch_job_.open_file("ledger").expect_success();
  clerk_.open_file("ledger").expect_success();
  batch_job_.write_record("ledger", 0, "erased").expect_success();
  stall_all_disks(200ms);
  advance_time(20ms);  // A task that was scheduled before the stall still runs.
  EXPECT_EQ(batch_job_.truncate_file("ledger").wait_for(20ms), Outcome::kPending);
  clerk_.deallocate_record("ledger", 0).expect_success();
  batch_job_.kill_process(1h);
  cut_all_power(300ms);

  EXPECT_EQ(clerk_.read_record("ledger", 0).expect_success(2 * kScenarioLease), "");
}

TEST_F(ServerScenario, AnUnstableWriteIsResentAfterAPowerLoss) {
  desktop_.open_and_lock("ledger", 0);
  stall_all_disks(200ms);
  desktop_.write_record("ledger", 0, "posted", client::Stability::kUnstable).expect_success(50ms);
  cut_all_power(300ms);
  advance_time(3s);
  desktop_.unlock_record("ledger", 0).expect_success();

  clerk_.open_and_lock("ledger", 0);
  EXPECT_EQ(clerk_.read_record("ledger", 0).expect_success(), "posted");
}

TEST_F(ServerScenario, ARevokedLockIsNotReclaimed) {
  batch_job_.open_and_lock("ledger", 0);
  clerk_.open_file("ledger").expect_success();
  batch_job_.write_record("ledger", 0, "renews the lease").expect_success();
  batch_job_.partition_host(kScenarioLease + 8s);
  const ScriptedCall lock = clerk_.lock_record("ledger", 0);
  advance_time(kScenarioLease - 1s);
  stall_all_disks(4s);
  lock.expect_success(5s);
  clerk_.partition_host(15s);
  cut_all_power(3s);

  EXPECT_EQ(batch_job_.write_record("ledger", 0, "late").wait_for(kScenarioLease),
            Outcome::kLockLost);
  clerk_.write_record("ledger", 0, "posted").expect_success(kScenarioLease);
}

}  // namespace
}  // namespace rangefs::simulation
