#include "simulation/scenarios/simulated_cluster.h"

namespace rangefs::simulation {
namespace {

TEST_F(GroupScenario, LocksAndWritesSurviveTheDeathOfThePrimary) {
  desktop_.open_and_lock("ledger", 0);
  batch_job_.open_and_lock("ledger", 1);
  batch_job_.write_record("ledger", 1, "posted").expect_success();
  batch_job_.partition_host(5s);
  crash_primary(1h);

  const ScriptedCall lock = desktop_.lock_record("ledger", 1);
  EXPECT_EQ(lock.wait_for(kScenarioLease), Outcome::kPending);
  batch_job_.unlock_record("ledger", 1).expect_success();
  lock.expect_success();
  EXPECT_EQ(desktop_.read_record("ledger", 1).expect_success(), "posted");
}

TEST_F(GroupScenario, AnIsolatedPrimaryAnswersNoRead) {
  batch_job_.open_file("ledger").expect_success();
  batch_job_.write_record("ledger", 0, "old").expect_success();
  clerk_.open_file("ledger").expect_success();
  batch_job_.pause_process(6s);
  isolate_primary(1h);
  clerk_.write_record("ledger", 0, "new").expect_success(2 * kScenarioLease);
  advance_time(6s);

  EXPECT_EQ(batch_job_.read_record("ledger", 0).expect_success(5s), "new");
}

TEST_F(GroupScenario, ASwitchoverKeepsADelegationAndItsLocks) {
  desktop_.open_and_lock("ledger", 0);
  switch_over();
  advance_time(3s);

  EXPECT_TRUE(desktop_.is_delegated("ledger"));
  clerk_.open_file("ledger").expect_success();
  EXPECT_EQ(clerk_.lock_record("ledger", 0, client::kNoWait).wait_for(1s), Outcome::kWouldBlock);
}

}  // namespace
}  // namespace rangefs::simulation
