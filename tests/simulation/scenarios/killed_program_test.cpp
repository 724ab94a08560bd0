// A program is killed while it holds a lock in volume 1, which guards a file in volume 0.

#include "simulation/scenarios/simulated_cluster.h"

namespace rangefs::simulation {
namespace {

class KilledProgramScenario : public TwoVolumeScenario {
 protected:
  KilledProgramScenario() {
    batch_job_.enable_death_proofs();
    advance_time(1s);
    for (const char* name : {"data", "volume1_guard"}) clerk_.open_file(name).expect_success();
    batch_job_.open_file("data").expect_success();
    batch_job_.open_and_lock("volume1_guard", 0);
  }

  /// Returns a successor's request for the lock.
  ScriptedCall replace_program() {
    batch_job_.kill_process({});
    advance_time(500ms);
    batch_job_.open_file("volume1_guard").expect_success();
    return batch_job_.lock_record("volume1_guard", 0);
  }
};

TEST_F(KilledProgramScenario, ItsLockEndsWhileAnotherGroupIsDown) {
  crash_primary(3 * kScenarioLease);
  replace_program().expect_success(8s);
}

TEST_F(KilledProgramScenario, ItsDelayedWriteDoesNotFollowTheNextHolders) {
  batch_job_.delay_output(0, 10s);
  const ScriptedCall write = batch_job_.write_record("data", 0, "old");
  advance_time(100ms);
  replace_program().expect_success(8s);
  clerk_.write_record("data", 0, "new").expect_success();
  advance_time(10s);
  EXPECT_EQ(clerk_.read_record("data", 0).expect_success(), "new");
}

TEST_F(KilledProgramScenario, ItsLockOutlastsTheChangeWindow) {
  batch_job_.delay_output(0, 3s);
  const ScriptedCall write = batch_job_.write_record("data", 0, "old");
  advance_time(100ms);
  replace_program().expect_success(8s);
  EXPECT_EQ(clerk_.read_record("data", 0).expect_success(), "old");
}

TEST_F(KilledProgramScenario, ASlowLinkEndsTheChangeWindow) {
  batch_job_.delay_output(0, 4900ms);
  const ScriptedCall write = batch_job_.write_record("data", 0, "old");
  for (int attempt = 0; attempt < 2; ++attempt) {
    advance_time(4800ms);
    batch_job_.delay_input(200ms);
    advance_time(150ms);
    batch_job_.delay_output(0, 4900ms);
  }
  write.expect_success(6s);
  crash_primary(3 * kScenarioLease);
  EXPECT_EQ(replace_program().wait_for(8s), Outcome::kPending);
}

}  // namespace
}  // namespace rangefs::simulation
