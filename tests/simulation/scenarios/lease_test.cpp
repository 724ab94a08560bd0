#include "simulation/scenarios/simulated_cluster.h"

namespace rangefs::simulation {
namespace {

TEST_F(ServerScenario, ASilentHolderKeepsItsLockForAFullLease) {
  batch_job_.open_and_lock("ledger", 0);
  clerk_.open_file("ledger").expect_success();
  batch_job_.write_record("ledger", 0, "renews the lease").expect_success();
  batch_job_.partition_host(3 * kScenarioLease);

  const ScriptedCall lock = clerk_.lock_record("ledger", 0);
  EXPECT_EQ(lock.wait_for(kScenarioLease * 98 / 100), Outcome::kPending);
  lock.expect_success(3s);
}

TEST_F(ServerScenario, AHolderGrantsNothingPastItsLeaseDeadline) {
  desktop_.open_and_lock("ledger", 0);
  ASSERT_TRUE(desktop_.is_delegated("ledger"));
  desktop_.partition_host(2 * kScenarioLease);
  clerk_.open_file("ledger").expect_success(kScenarioLease + 3s);
  clerk_.lock_record("ledger", 1).expect_success(kScenarioLease + 3s);

  const ScriptedCall lock = desktop_.lock_record("ledger", 1);
  EXPECT_EQ(lock.wait_for(1s), Outcome::kPending);
  EXPECT_EQ(lock.wait_for(2 * kScenarioLease), Outcome::kLockLost);
}

TEST_F(ServerScenario, TheCacheEndsAtTheLeaseDeadline) {
  desktop_.open_file("ledger").expect_success();
  desktop_.write_record("ledger", 0, "old").expect_success();
  EXPECT_EQ(desktop_.read_record("ledger", 0).expect_success(), "old");
  desktop_.partition_host(2 * kScenarioLease);
  clerk_.open_file("ledger").expect_success(kScenarioLease + 3s);
  clerk_.write_record("ledger", 0, "new").expect_success(kScenarioLease + 3s);

  EXPECT_EQ(desktop_.read_record("ledger", 0).wait_for(1s), Outcome::kPending);
}

TEST_F(ServerScenario, APauseOfTheServerEndsNoLease) {
  batch_job_.open_and_lock("ledger", 0);
  clerk_.open_file("ledger").expect_success();
  const ScriptedCall lock = clerk_.lock_record("ledger", 0);
  advance_time(100ms);
  batch_job_.partition_host(2 * kScenarioLease + 2s);
  pause_primary(2 * kScenarioLease);

  EXPECT_EQ(lock.wait_for(3 * kScenarioLease), Outcome::kPending);
  batch_job_.write_record("ledger", 0, "still locked").expect_success();
}

TEST_F(ServerScenario, ALostLockFencesTheFileThatItGuards) {
  batch_job_.open_and_lock("guard", 0);
  batch_job_.open_file("data").expect_success();
  revoke_client(batch_job_);
  advance_time(kScenarioLease + 2s);
  clerk_.open_and_lock("guard", 0);

  EXPECT_EQ(batch_job_.write_record("data", 0, "late").wait_for(1s), Outcome::kLockLost);
  clerk_.open_file("data").expect_success();
  EXPECT_EQ(clerk_.read_record("data", 0).expect_success(), "");
}

TEST_F(ServerScenario, TheWaitingCallsOfARevokedClientWithoutLocksContinue) {
  desktop_.open_and_lock("delegated", 0);
  clerk_.open_and_lock("ledger", 0);
  batch_job_.open_file("ledger").expect_success();
  desktop_.pause_process(800ms);
  const ScriptedCall open = batch_job_.open_file("delegated");
  const ScriptedCall lock = batch_job_.lock_record("ledger", 0);
  advance_time(100ms);
  revoke_client(batch_job_);
  advance_time(2s);
  clerk_.unlock_record("ledger", 0).expect_success();

  open.expect_success();
  lock.expect_success(kScenarioLease + 2s);
}

TEST_F(TwoVolumeScenario, AFileThatIsOpenedAfterALossIsNotFenced) {
  clerk_.open_file("volume1_data").expect_success();
  batch_job_.open_and_lock("guard", 0);
  batch_job_.block_volume(0, kScenarioLease + 5s);
  clerk_.open_file("guard").expect_success();
  const ScriptedCall lock = clerk_.lock_record("guard", 0);
  advance_time(kScenarioLease + 4s);
  lock.expect_success();

  batch_job_.open_file("volume1_data", client::Access::kRead).expect_success(2s);
  advance_time(5s);
  EXPECT_EQ(batch_job_.read_record("guard", 0).wait_for(1s), Outcome::kLockLost);
  batch_job_.read_record("volume1_data", 0).expect_success();
}

TEST_F(TwoVolumeScenario, ALongOutageDelaysOpensInAnotherVolumeOnlyOnce) {
  clerk_.open_file("volume1_data").expect_success();
  batch_job_.open_and_lock("guard", 0);
  crash_primary(3 * kScenarioLease);
  advance_time(kScenarioLease);

  batch_job_.open_file("volume1_data", client::Access::kRead).expect_success(2100ms);
  batch_job_.close_file("volume1_data").expect_success();
  batch_job_.open_file("volume1_data", client::Access::kRead).expect_success(100ms);
}

}  // namespace
}  // namespace rangefs::simulation
