#include "simulation/scenarios/simulated_cluster.h"

namespace rangefs::simulation {
namespace {

TEST_F(ServerScenario, AHandoffKeepsTheHoldersLocks) {
  desktop_.open_and_lock("ledger", 0);
  ASSERT_TRUE(desktop_.is_delegated("ledger"));
  clerk_.open_and_lock("ledger", 1);

  EXPECT_EQ(clerk_.lock_record("ledger", 0, client::kNoWait).wait_for(1s), Outcome::kWouldBlock);
  desktop_.write_record("ledger", 0, "posted").expect_success();
  desktop_.unlock_record("ledger", 0).expect_success();
  clerk_.lock_record("ledger", 0).expect_success();
  EXPECT_EQ(clerk_.read_record("ledger", 0).expect_success(), "posted");
}

TEST_F(ServerScenario, AVisitorsLockSurvivesAPowerLossJustAfterTheHandoff) {
  desktop_.open_and_lock("ledger", 0);
  stall_all_disks(200ms);
  clerk_.open_and_lock("ledger", 1);
  clerk_.partition_host(5s);
  cut_all_power(300ms);

  EXPECT_EQ(desktop_.lock_record("ledger", 1).wait_for(kScenarioLease), Outcome::kPending);
  clerk_.write_record("ledger", 1, "still locked").expect_success();
}

}  // namespace
}  // namespace rangefs::simulation
