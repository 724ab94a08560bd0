// Members that are much slower than the others, in virtual time and with real processes.

#include <gmock/gmock.h>

#include "replication/ledger_clients.h"
#include "replication/simulated_group.h"
#include "replication/test_group.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using Node = SimulatedGroup::Node;

constexpr Duration kNever = Duration::max();
/// Well below `GroupTiming::standby_timeout`.
constexpr Duration kDelay = 100ms;

enum class Resource { kNetwork, kDisk, kLossyNetwork };

/// The group commits on all voters, so a slow standby must leave them.
class SlowMemberTest : public testing::TestWithParam<Resource> {
 protected:
  explicit SlowMemberTest(bool commits_on_all = true) : group_(1, 3, commits_on_all) {}

  void SetUp() override {
    group_.run_for(5s);
    ASSERT_EQ(group_.find_serving_node(), &primary_);
    ASSERT_EQ(group_.etcd_state->in_sync.size(), 3);
  }
  void TearDown() override { EXPECT_EQ(group_.violation, ""); }

  static void set_slow(Node& node, bool is_slow = true) {
    if (GetParam() == Resource::kNetwork) {
      node.send_delay = is_slow ? kDelay : Duration{};
    } else if (GetParam() == Resource::kLossyNetwork) {
      node.reported_loss_percent = is_slow ? 5 : 0;
    } else {
      node.sync_duration = is_slow ? kDelay : Duration{};
    }
  }
  [[nodiscard]] bool is_in_sync(const Node& node) const {
    return std::ranges::count(group_.etcd_state->in_sync, node.name, &Replica::name) > 0;
  }
  Duration wait_for_removal(const Node& node) {
    return group_.run_until([&] { return !is_in_sync(node); }, 30s);
  }
  Duration wait_for_join(const Node& node) {
    return group_.run_until([&] { return is_in_sync(node); }, 30s);
  }
  std::vector<std::string> list_slow_standbys() {
    const Node* primary = group_.find_serving_node();
    return primary->member->list_slow_standbys(group_.get_local_time(*primary));
  }
  /// Counts the changes of the epoch and of the in-sync set.
  uint64_t count_state_changes(Duration duration) {
    uint64_t change_count = 0;
    GroupState previous = *group_.etcd_state;
    group_.run_until(
        [&] {
          const GroupState& state = *group_.etcd_state;
          if (state.epoch != previous.epoch || state.in_sync != previous.in_sync) {
            ++change_count;
            previous = state;
          }
          return false;
        },
        duration);
    return change_count;
  }

  SimulatedGroup group_;
  Node& primary_ = group_.nodes[0];
  Node& standby_ = group_.nodes[1];
  Node& other_standby_ = group_.nodes[2];
};
INSTANTIATE_TEST_SUITE_P(Resources, SlowMemberTest,
                         testing::Values(Resource::kNetwork, Resource::kDisk,
                                         Resource::kLossyNetwork));

class SlowVoterTest : public SlowMemberTest {
 protected:
  SlowVoterTest() : SlowMemberTest(/*commits_on_all=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Resources, SlowVoterTest,
                         testing::Values(Resource::kNetwork, Resource::kDisk,
                                         Resource::kLossyNetwork));

TEST_P(SlowVoterTest, ASlowStandbyIsNamedAndDelaysNothingAndCoversAFailure) {
  set_slow(standby_);
  EXPECT_LT(group_.measure_write_stall(), kDelay);
  EXPECT_EQ(count_state_changes(30s), 0);
  EXPECT_THAT(list_slow_standbys(), testing::ElementsAre(standby_.name));
  EXPECT_LT(group_.measure_write_stall(), kDelay);
  other_standby_.is_paused = true;
  EXPECT_LT(group_.measure_write_stall(), 3 * kDelay);
}

TEST_P(SlowVoterTest, ASlowPrimaryHandsOverOnceAndStaysAVoter) {
  set_slow(primary_);
  group_.run_for(2s);
  ASSERT_THAT(group_.find_serving_node(), testing::AnyOf(&standby_, &other_standby_));
  group_.run_for(2s);
  EXPECT_EQ(count_state_changes(60s), 0);
  EXPECT_TRUE(is_in_sync(primary_));
  EXPECT_LT(group_.measure_write_stall(), kDelay);
}

TEST_P(SlowMemberTest, ASlowStandbyLeavesTheInSyncSetUntilItRecovers) {
  set_slow(standby_);
  EXPECT_LT(wait_for_removal(standby_), 2500ms);
  EXPECT_THAT(list_slow_standbys(), testing::ElementsAre(standby_.name));
  EXPECT_EQ(count_state_changes(60s), 0);
  EXPECT_LT(group_.measure_write_stall(), kDelay);
  set_slow(standby_, false);
  EXPECT_LT(wait_for_join(standby_), 20s);
  EXPECT_THAT(list_slow_standbys(), testing::IsEmpty());
}

TEST_P(SlowMemberTest, AStandbyThatIsRepeatedlySlowChangesTheStateOnce) {
  uint64_t change_count = 0;
  for (int period = 0; period < 30; ++period) {
    set_slow(standby_, period % 2 == 0);
    change_count += count_state_changes(3s);
  }
  EXPECT_EQ(change_count, 1);
}

TEST(PausedMemberTest, RandomPausesOfAllMembersCauseNoRemovalAndNoHandover) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedGroup group(seed, 3);
    // Longer delays add up to the standby timeout, after which a removal is correct.
    group.redelivery_milliseconds = 50;
    group.run_for(5s);
    for (int step = 0; step < 2000; ++step) {
      for (Node& node : group.nodes) {
        node.is_paused = !node.is_paused && group.draw_below(3) == 0;
        // The primary has the most runnable threads.
        node.stall_fraction = &node == group.nodes.data() ? 0.4 : 0.1;
      }
      ASSERT_EQ(group.run_until([&] { return group.etcd_state->in_sync.size() < 3; },
                                20ms + group.draw_below(60) * 1ms),
                kNever);
    }
    EXPECT_EQ(group.etcd_state->epoch, 1);
    EXPECT_EQ(group.violation, "");
  }
}

/// The primary has seen no delay for long enough to use the shortest ResponseTimeout.
class PausedStandbyTest : public SlowMemberTest {
 protected:
  void SetUp() override {
    SlowMemberTest::SetUp();
    group_.redelivery_milliseconds = 5;
    group_.run_for(kQuietDuration);
  }
  /// Returns whether the standby was still a voter at the end of the pause.
  bool pause_standby(Duration duration) {
    standby_.is_paused = true;
    group_.run_for(duration);
    standby_.is_paused = false;
    return is_in_sync(standby_);
  }

  static constexpr Duration kQuietDuration = 150s;
};

TEST_F(PausedStandbyTest, ItLeavesPromptlyAndTheOtherVoterCanTakeOver) {
  standby_.is_paused = true;
  EXPECT_LT(wait_for_removal(standby_), kDelay);
  EXPECT_LT(group_.measure_write_stall(), kDelay);
  EXPECT_EQ(count_state_changes(2s), 0);
  group_.crash_node(primary_);
  standby_.is_paused = false;
  EXPECT_LT(group_.measure_write_stall(), 3s);
  EXPECT_EQ(group_.find_serving_node(), &other_standby_);
}

TEST_F(PausedStandbyTest, OnlyTheFirstOfSimilarPausesRemovesIt) {
  EXPECT_FALSE(pause_standby(150ms));
  EXPECT_LT(wait_for_join(standby_), kDelay);
  for (int index = 0; index < 20; ++index) {
    group_.run_for(5s);
    EXPECT_TRUE(pause_standby(150ms));
  }
  group_.run_for(kQuietDuration);
  EXPECT_FALSE(pause_standby(150ms));
}

TEST_F(PausedStandbyTest, AStallOfItsDiskGetsTheStandbyTimeout) {
  standby_.is_disk_stalled = true;
  EXPECT_GT(wait_for_removal(standby_), 300ms);
}

TEST_F(PausedStandbyTest, APauseOfOtherMembersTooRemovesNobody) {
  for (Node* node : {&other_standby_, &primary_}) {
    node->is_paused = standby_.is_paused = true;
    group_.run_for(150ms);
    node->is_paused = false;
    EXPECT_TRUE(pause_standby(60ms));
    EXPECT_EQ(count_state_changes(kQuietDuration), 0);
  }
}

TEST_F(SlowMemberTest, StandbysThatAreLateInTurnStayInSync) {
  for (int step = 0; step < 100; ++step) {
    // Three turns in a row would make a standby slow.
    Node& node = step / 2 % 2 == 0 ? standby_ : other_standby_;
    node.sync_duration = kDelay;
    ASSERT_EQ(group_.run_until([&] { return !is_in_sync(node); }, 600ms), kNever);
    node.sync_duration = {};
  }
}

TEST_F(SlowMemberTest, NothingChangesWhenAllMembersAreEquallySlow) {
  for (Node& node : group_.nodes) node.sync_duration = kDelay;
  EXPECT_EQ(count_state_changes(60s), 0);
  for (Node& node : group_.nodes) std::swap(node.sync_duration, node.send_delay);
  EXPECT_EQ(count_state_changes(60s), 0);
  for (Node& node : group_.nodes) node.stall_fraction = 0.5;
  EXPECT_EQ(count_state_changes(60s), 0);
}

TEST_P(SlowMemberTest, ASlowStandbyHoldsTheSecondCopyWhenTheOtherFails) {
  set_slow(standby_);
  ASSERT_LT(wait_for_removal(standby_), kNever);
  group_.crash_node(other_standby_);
  EXPECT_LT(wait_for_removal(other_standby_), 1s);
  EXPECT_LT(group_.measure_write_stall(), 1s);
  EXPECT_TRUE(group_.is_intact(standby_));
  group_.start_node(other_standby_);
  EXPECT_LT(wait_for_removal(standby_), 3s);
}

TEST_P(SlowMemberTest, CommitsFollowWhicheverStandbyIsFaster) {
  set_slow(standby_);
  group_.run_for(20s);
  set_slow(standby_, false);
  set_slow(other_standby_);
  EXPECT_LT(wait_for_removal(other_standby_), 10s);
  group_.run_for(kDelay);
  EXPECT_LT(group_.measure_write_stall(), kDelay);
  EXPECT_EQ(count_state_changes(10s), 0);
  EXPECT_THAT(list_slow_standbys(), testing::ElementsAre(other_standby_.name));
}

TEST_F(SlowMemberTest, ASlowStandbyThatKeepsTimingOutLeavesOnce) {
  standby_.sync_duration = kDelay;
  group_.run_for(3s);
  ASSERT_FALSE(is_in_sync(standby_));
  uint64_t change_count = 0;
  for (int period = 0; period < 20; ++period) {
    standby_.is_disk_stalled = period % 2 == 0;
    change_count += count_state_changes(1s);
  }
  EXPECT_EQ(change_count, 0);
  standby_.sync_duration = {};
  EXPECT_LT(wait_for_join(standby_), 11s);
}

TEST_P(SlowMemberTest, ASlowPrimaryHandsOverOnceAndDelaysNoFurtherCommit) {
  set_slow(primary_);
  group_.run_for(2s);
  ASSERT_THAT(group_.find_serving_node(), testing::AnyOf(&standby_, &other_standby_));
  EXPECT_THAT(list_slow_standbys(), testing::ElementsAre(primary_.name));
  EXPECT_EQ(count_state_changes(60s), 0);
  EXPECT_FALSE(is_in_sync(primary_));
  EXPECT_LT(group_.measure_write_stall(), kDelay);
}

TEST_F(SlowMemberTest, ASuccessorThatIsOvertakenYieldsWithoutWaitingALease) {
  primary_.send_delay = kDelay;
  ASSERT_LT(group_.run_until([&] { return group_.etcd_state->epoch == 2; }, 5s), kNever);
  ASSERT_NE(group_.etcd_state->primary, primary_.name);
  // The last batches of the slow primary arrive late, and only at the other standby.
  Node& overtaking = group_.etcd_state->primary == standby_.name ? other_standby_ : standby_;
  primary_.disk.log.push_back(primary_.disk.log.back() + 1);
  overtaking.disk.log = primary_.disk.log;
  EXPECT_LT(group_.measure_write_stall(), 500ms);
  EXPECT_EQ(group_.find_serving_node(), &overtaking);
}

TEST_F(SlowMemberTest, APrimaryThatIsSlowedByLargeWritesStays) {
  group_.entry_size = 64 << 10;
  group_.run_for(1s);
  primary_.sync_duration = kDelay;
  EXPECT_EQ(count_state_changes(30s), 0);
}

TEST_P(SlowMemberTest, ALoadThatSlowsEveryPrimaryCausesOneHandover) {
  const Node* previous_primary = &primary_;
  int handover_count = 0;
  for (int step = 0; step < 600; ++step) {
    if (const Node* primary = group_.find_serving_node()) {
      handover_count += std::exchange(previous_primary, primary) != primary;
      for (Node& node : group_.nodes) set_slow(node, &node == primary);
    }
    group_.run_for(100ms);
  }
  EXPECT_EQ(handover_count, 1);
}

TEST_P(SlowMemberTest, BurstsThatSlowEveryPrimaryMoveTheRoleAtMostOnceFromEachMember) {
  group_.stops_log_before_handover = true;
  int handover_count = 0;
  for (int burst = 0; burst < 10; ++burst) {
    Node* primary = group_.find_serving_node();
    ASSERT_NE(primary, nullptr);
    set_slow(*primary);
    group_.run_for(3s);
    set_slow(*primary, false);
    group_.run_for(15s);
    handover_count += group_.find_serving_node() != primary;
  }
  EXPECT_THAT(handover_count, testing::AnyOf(2, 3));
  EXPECT_EQ(group_.etcd_state->epoch, 1 + handover_count);
}

TEST_P(SlowMemberTest, APrimaryThatIsSlowedByASurgeOfRequestsStays) {
  primary_.used_core_count = 1;
  group_.run_for(60s);
  primary_.used_core_count = 4;
  set_slow(primary_);
  EXPECT_EQ(count_state_changes(5s), 0);
}

TEST_F(SlowMemberTest, APrimaryWhoseLinkIsSaturatedByASurgeOfWritesStays) {
  primary_.used_core_count = 0.5;
  group_.entries_per_tick = 60;  // 20 MB/s.
  primary_.send_delay = kDelay;
  EXPECT_EQ(count_state_changes(2s), 0);
}

TEST_F(SlowMemberTest, SmallRepliesExplainASlowLinkOnlyAtARateThatItHasNotCarried) {
  group_.small_reply_bytes_per_tick = 240'000;  // 20 MB/s.
  primary_.send_delay = kDelay;
  EXPECT_EQ(count_state_changes(60s), 0);
  primary_.send_delay = {};
  EXPECT_EQ(count_state_changes(60s), 0);
  primary_.send_delay = kDelay;
  group_.run_for(3s);
  EXPECT_THAT(group_.find_serving_node(), testing::AnyOf(&standby_, &other_standby_));
}

TEST_F(SlowMemberTest, APrimaryWhoseCpuIsTakenHandsOverButNotForOnePause) {
  primary_.is_paused = true;
  group_.run_for(600ms);
  primary_.is_paused = false;
  group_.run_for(5s);
  EXPECT_EQ(group_.etcd_state->epoch, 1);
  primary_.stall_fraction = 0.5;
  group_.run_for(2s);
  EXPECT_THAT(group_.find_serving_node(), testing::AnyOf(&standby_, &other_standby_));
}

TEST_F(SlowMemberTest, TheQueueOfBulkWritesRemovesNoStandbyUnlessItStalls) {
  group_.entry_size = 1 << 20;
  group_.run_for(1s);
  standby_.sync_duration = 150ms;
  EXPECT_EQ(count_state_changes(30s), 0);
  standby_.is_disk_stalled = true;
  EXPECT_LT(group_.measure_write_stall(), 600ms);
  EXPECT_LT(wait_for_removal(standby_), 600ms);
}

/// The parameter says whether the slow member is the primary.
class DelayedMemberTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(IsPrimary, DelayedMemberTest, testing::Bool());

TEST_P(DelayedMemberTest, HealthNamesItWhileWritesContinue) {
  TestGroup group;
  group.start_all();
  CounterWorkload workload(group.get_nfs_addresses());
  const size_t member = (group.wait_until_in_sync() + (GetParam() ? 0 : 1)) % 3;
  group.set_delay(member, kDelay);
  for (const size_t index : {(member + 1) % 3, (member + 2) % 3}) {
    EXPECT_TRUE(wait_until([&] {
      const CommandResult result = run_command(
          {get_program_path(), "admin", "health", "--data-dir", group.get_data_directory(index)});
      return result.output.find("member " + TestGroup::get_name(member) + " is much slower") !=
             std::string::npos;
    }));
  }
  workload.wait_for_increments();
  group.set_delay(member, {});
  group.wait_until_in_sync();
  workload.stop_and_verify();
}

}  // namespace
}  // namespace rangefs
