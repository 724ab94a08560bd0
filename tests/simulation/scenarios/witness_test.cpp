#include "simulation/scenarios/simulated_cluster.h"

namespace rangefs::simulation {
namespace {

template <typename Scenario>
class WitnessedHandoff : public Scenario {
 protected:
  /// The clerk locks record 1 of "ledger" while no disk syncs, and is cut off for `absence`. The
  /// servers then lose power. "other" is a delegated file that the clerk has not opened.
  void hand_over_and_cut_power(Duration absence) {
    for (const char* name : {"first", "ledger", "other"}) this->desktop_.open_and_lock(name, 0);
    this->clerk_.open_and_lock("first", 1);
    this->stall_all_disks(200ms);
    this->advance_time(20ms);  // A task that was scheduled before the stall still runs.
    this->clerk_.open_file("ledger").expect_success(20ms);
    this->clerk_.lock_record("ledger", 1).expect_success(20ms);
    this->clerk_.partition_host(absence);
    this->cut_all_power(300ms);
  }
  void check_absent_visitor() {
    hand_over_and_cut_power(kScenarioLease * 3 / 4);
    this->batch_job_.open_file("other").expect_success(kScenarioLease / 2);
    this->batch_job_.lock_record("other", 1).expect_success();
    EXPECT_EQ(this->desktop_.lock_record("ledger", 1).wait_for(kScenarioLease), Outcome::kPending);
    this->clerk_.write_record("ledger", 1, "still locked").expect_success();
  }
};

using ServerWitnessScenario = WitnessedHandoff<ServerScenario>;
using GroupWitnessScenario = WitnessedHandoff<GroupScenario>;

TEST_F(ServerWitnessScenario, OnlyTheHandedOverFileWaitsForAnAbsentVisitor) {
  check_absent_visitor();
}

TEST_F(GroupWitnessScenario, OnlyTheHandedOverFileWaitsForAnAbsentVisitor) {
  check_absent_visitor();
}

TEST_F(GroupWitnessScenario, ARepeatedReportOutlastsASecondPowerLoss) {
  batch_job_.open_file("own").expect_success();
  hand_over_and_cut_power(kScenarioLease * 3 / 4);
  desktop_.partition_host(5s);
  batch_job_.write_record("own", 0, "the next primary serves").expect_success(4s);
  stall_all_disks(9s);
  advance_time(8s);  // The desktop's first report times out.
  cut_all_power(300ms);

  EXPECT_EQ(desktop_.lock_record("ledger", 1).wait_for(kScenarioLease), Outcome::kPending);
  clerk_.write_record("ledger", 1, "still locked").expect_success();
}

TEST_F(ServerWitnessScenario, AVisitorReclaimsWhileItsWitnessIsAbsent) {
  hand_over_and_cut_power(1ms);
  desktop_.partition_host(kScenarioLease / 2);
  clerk_.write_record("ledger", 1, "still locked").expect_success(kScenarioLease / 4);
  EXPECT_EQ(desktop_.lock_record("ledger", 1).wait_for(kScenarioLease), Outcome::kPending);
}

}  // namespace
}  // namespace rangefs::simulation
