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

class SlowMemberTest : public testing::TestWithParam<Resource> {
 protected:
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
  uint64_t count_state_changes(Duration duration) {
    const uint64_t version = group_.etcd_state->version;
    group_.run_for(duration);
    return group_.etcd_state->version - version;
  }

  SimulatedGroup group_{1, 3};
  Node& primary_ = group_.nodes[0];
  Node& standby_ = group_.nodes[1];
  Node& other_standby_ = group_.nodes[2];
};
INSTANTIATE_TEST_SUITE_P(Resources, SlowMemberTest,
                         testing::Values(Resource::kNetwork, Resource::kDisk,
                                         Resource::kLossyNetwork));

TEST_P(SlowMemberTest, ASlowStandbyLeavesPromptlyAndReturnsOnlyWhenItIsFast) {
  set_slow(standby_);
  EXPECT_LT(wait_for_removal(standby_), 1s);
  EXPECT_EQ(count_state_changes(60s), 0);
  EXPECT_LT(group_.measure_write_stall(), kDelay);
  set_slow(standby_, false);
  EXPECT_LT(wait_for_join(standby_), 3s);
}

TEST_P(SlowMemberTest, AStandbyThatIsRepeatedlySlowStaysOutForLonger) {
  uint64_t change_count = 0;
  for (int period = 0; period < 30; ++period) {
    set_slow(standby_, period % 2 == 0);
    change_count += count_state_changes(3s);
  }
  EXPECT_LE(change_count, 5);
  EXPECT_FALSE(is_in_sync(standby_));
  EXPECT_LT(wait_for_join(standby_), kNever);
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
  EXPECT_LT(group_.measure_write_stall(), 2s);
  EXPECT_TRUE(group_.is_intact(standby_));
  group_.start_node(other_standby_);
  EXPECT_LT(wait_for_removal(standby_), 3s);
}

TEST_P(SlowMemberTest, ARecoveredStandbyReplacesOneThatBecomesSlow) {
  for (int period = 0; period < 7; ++period) {
    set_slow(standby_, period % 2 == 0);
    group_.run_for(20s);
  }
  set_slow(standby_, false);
  group_.run_for(10s);
  ASSERT_FALSE(is_in_sync(standby_));
  set_slow(other_standby_);
  EXPECT_LT(wait_for_removal(other_standby_), 2s);
}

TEST_P(SlowMemberTest, ASlowPrimaryHandsOverOnceAndStaysOut) {
  set_slow(primary_);
  group_.run_for(2s);
  EXPECT_THAT(group_.find_serving_node(), testing::AnyOf(&standby_, &other_standby_));
  EXPECT_FALSE(is_in_sync(primary_));
  EXPECT_EQ(count_state_changes(60s), 0);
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
}

TEST_P(SlowMemberTest, APrimaryThatIsSlowedByASurgeOfRequestsStays) {
  primary_.used_core_count = 1;
  group_.run_for(60s);
  primary_.used_core_count = 4;
  set_slow(primary_);
  EXPECT_EQ(count_state_changes(5s), 0);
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
      return result.output.find("member " + TestGroup::get_name(member) +
                                " is not in sync, because it is much slower") != std::string::npos;
    }));
  }
  workload.wait_for_increments();
  group.set_delay(member, {});
  group.wait_until_in_sync();
  workload.stop_and_verify();
}

}  // namespace
}  // namespace rangefs
