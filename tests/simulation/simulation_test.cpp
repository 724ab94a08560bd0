#include <gtest/gtest.h>

#include "simulation/model/schedule.h"

namespace rangefs::simulation {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kSeedCount = 200;
constexpr bool kChecksCoverage = false;  // A rare situation can be absent from so few seeds.
#else
constexpr uint64_t kSeedCount = 2000;
constexpr bool kChecksCoverage = true;
#endif

/// Runs the seeds, and requires that each of the situations occurred in one of them.
void check_schedules(bool is_group, uint64_t seed_count,
                     std::initializer_list<const char*> expected_situations) {
  std::map<std::string_view, uint64_t> totals;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    const ScheduleResult result = run_schedule({.seed = seed, .is_group = is_group});
    ASSERT_EQ(result.violation, "") << "to reproduce: rangefs-simulator --trace --seed " << seed
                                    << (is_group ? " --group" : "");
    for (const auto& [name, count] : result.counters) totals[name] += count;
  }
  if (!kChecksCoverage) return;
  for (const char* situation : expected_situations) EXPECT_GT(totals[situation], 0) << situation;
}

TEST(SimulationTest, OneServerKeepsEveryPromise) {
  check_schedules(
      false, kSeedCount,
      {// Locks and delegations.
       "local_grants", "server_grants", "recalls_before_grant", "range_grants", "range_recalls",
       "late_range_holders", "local_grants_on_shared_files", "local_grants_to_readers",
       "local_grants_to_scans", "handoffs_keeping_ranges", "range_upgrades",
       "opens_beside_delegations", "witnessed_entries", "witnessed_entries_restored",
       "read_delegations", "piggybacked_grants", "batched_upgrades", "batched_closes",
       // Data and names.
       "checked_reads", "cached_reads", "cached_reads_of_shared_files", "guarded_writes",
       "unlocked_writes", "appends", "combined_calls", "permission_changes", "refused_opens",
       "renames", "unawaited_writes", "truncating_opens",
       // Faults.
       "replays", "revocations", "superseded_holders", "writes_after_revocation",
       "writes_with_old_seqid", "locks_reclaimed", "power_losses", "checkpoints",
       "waits_for_silent_holders", "death_proofs", "death_proofs_in_two_volumes", "shutdowns",
       "shutdown_timeouts", "bounds_widenings", "locks_beside_absent_clients",
       "reclaims_in_one_compound", "partial_reclaims", "losses_by_refused_resends"});
}

TEST(SimulationTest, ReplicaGroupKeepsEveryPromise) {
  check_schedules(true, kSeedCount / 4,
                  {"local_grants", "server_grants", "range_recalls", "cached_reads_of_shared_files",
                   "locks_reclaimed", "power_losses", "snapshots", "switchovers", "empty_disks",
                   "rollbacks_of_both_standbys", "witnessed_entries_restored", "checked_reads"});
}

TEST(SimulationTest, SeedDeterminesTheSchedule) {
  for (uint64_t seed = 0; seed < kSeedCount / 20; ++seed) {
    const ScheduleOptions options{.seed = seed, .is_group = seed % 3 == 0};
    EXPECT_TRUE(run_schedule(options) == run_schedule(options)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace rangefs::simulation
