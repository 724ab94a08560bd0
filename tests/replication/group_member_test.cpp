#include <gmock/gmock.h>

#include <cstdlib>

#include "replication/simulated_group.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using Node = SimulatedGroup::Node;

constexpr Duration kNever = Duration::max();

/// The parameters are the seed and `GroupMemberOptions::commits_on_all`.
class GroupMemberTest : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  void SetUp() override {
    ASSERT_LT(wait_until_intact(), 5s);
    group_.run_for(2s);
    ASSERT_EQ(group_.find_serving_node(), &primary_);
  }
  void TearDown() override { EXPECT_EQ(group_.violation, ""); }

  Duration wait_until_intact() {
    return group_.run_until([&] { return group_.are_all_intact(); }, 30s);
  }
  void cut_etcd() {
    for (const Node& node : group_.nodes) group_.cut_links.insert({node.name, "etcd"});
  }

  SimulatedGroup group_{static_cast<uint64_t>(std::get<0>(GetParam())), 3, std::get<1>(GetParam())};
  Node& primary_ = group_.nodes[0];
  Node& standby_ = group_.nodes[1];
  Node& other_standby_ = group_.nodes[2];
};

using CommitOnAllTest = GroupMemberTest;
using CommitOnMajorityTest = GroupMemberTest;

INSTANTIATE_TEST_SUITE_P(Seeds, GroupMemberTest,
                         testing::Combine(testing::Values(1, 2), testing::Bool()));
INSTANTIATE_TEST_SUITE_P(Seeds, CommitOnAllTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(true)));
INSTANTIATE_TEST_SUITE_P(Seeds, CommitOnMajorityTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(false)));

TEST_P(GroupMemberTest, ReplacesACrashedPrimaryAfterOneLease) {
  group_.crash_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 1500ms);
  group_.start_node(primary_);
  EXPECT_LT(wait_until_intact(), 2s);
}

TEST_P(GroupMemberTest, AnExitNoticeToOneStandbyEndsTheWaitForTheLease) {
  const ExitNotice notice{group_.etcd_state->epoch, primary_.process_id};
  group_.crash_node(primary_);
  other_standby_.member->receive_exit_notice(notice, group_.get_local_time(other_standby_));
  EXPECT_LT(group_.measure_write_stall(), group_.get_lease() / 2);
}

TEST_P(GroupMemberTest, AnExitNoticeOfAnotherEpochOrProcessReleasesNothing) {
  const Epoch epoch = group_.etcd_state->epoch;
  for (Node* node : {&standby_, &other_standby_}) {
    const TimePoint now = group_.get_local_time(*node);
    node->member->receive_exit_notice({epoch + 1, primary_.process_id}, now);
    node->member->receive_exit_notice({epoch, primary_.process_id + 1}, now);
  }
  group_.run_for(2s);
  EXPECT_EQ(group_.etcd_state->epoch, epoch);
  EXPECT_EQ(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, AFullPrimaryHandsOverOnlyIfTwoStandbysHaveSpace) {
  primary_.is_out_of_space = standby_.is_out_of_space = true;
  group_.run_for(3s);
  EXPECT_EQ(group_.find_serving_node(), &primary_);
  standby_.is_out_of_space = false;
  group_.run_for(1s);
  EXPECT_THAT(group_.find_serving_node(), testing::AnyOf(&standby_, &other_standby_));
  const Epoch epoch = group_.etcd_state->epoch;
  group_.run_for(3s);
  EXPECT_EQ(group_.etcd_state->epoch, epoch);
}

TEST_P(GroupMemberTest, AnUpgradedMemberLetsAnEarlierVersionServe) {
  group_.crash_node(standby_);
  standby_.protocol_version = 2;
  group_.start_node(standby_);
  group_.run_for(3s);
  group_.step_down(primary_, standby_.name);
  EXPECT_LT(group_.measure_write_stall(), 500ms);
  EXPECT_THAT(group_.find_serving_node(), testing::AnyOf(&primary_, &other_standby_));
  EXPECT_LT(wait_until_intact(), 2s);
}

TEST(MixedVersionTest, AnEmptyMemberOfTheLogsVersionGetsASnapshotAndServes) {
  SimulatedGroup group(1, 2);
  Node& earlier = group.nodes[0];
  Node& upgraded = group.nodes[1];
  group.run_for(3s);
  group.crash_node(upgraded);
  upgraded.protocol_version = 2;
  group.start_node(upgraded);
  ASSERT_LT(group.measure_write_stall(), 3s);
  group.run_for(1s);
  group.crash_node(earlier);
  earlier.disk = group.make_empty_disk();
  group.start_node(earlier);
  EXPECT_LT(group.measure_write_stall(), 4s);
  EXPECT_EQ(group.find_serving_node(), &earlier);
  EXPECT_EQ(group.violation, "");
}

TEST(SingleCopyTest, ServesAloneOnlyUntilTheFirstStandbyHasJoined) {
  SimulatedGroup group(1, 3);
  Node& server = group.nodes[1];
  group.set_standalone_data(server);
  group.run_until([&] { return group.etcd_state.has_value(); }, 5s);
  group.crash_node(group.nodes[0]);
  group.crash_node(group.nodes[2]);
  EXPECT_LT(group.measure_write_stall(), 1500ms);
  group.crash_node(server);
  group.start_node(server);
  EXPECT_LT(group.measure_write_stall(), 1500ms);

  group.start_node(group.nodes[0]);
  ASSERT_LT(group.run_until([&] { return group.is_intact(group.nodes[0]); }, 5s), kNever);
  group.crash_node(group.nodes[0]);
  EXPECT_EQ(group.measure_write_stall(), kNever);
  EXPECT_EQ(group.violation, "");
}

TEST_P(GroupMemberTest, ReplacesAPrimaryThatCannotReceive) {
  group_.cut_links = {{"b", "a"}, {"c", "a"}};
  EXPECT_LT(group_.measure_write_stall(), 2300ms);
  EXPECT_NE(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, ReplacesAPrimaryThatCannotSend) {
  group_.cut_links = {{"a", "b"}, {"a", "c"}};
  EXPECT_LT(group_.measure_write_stall(), 1500ms);
  EXPECT_NE(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, ReplacesAPrimaryWhoseLogDoesNotReachItsOnlyStandby) {
  group_.nodes_with_lost_batches = {"a"};
  group_.cut_links = {{"a", "c"}, {"c", "a"}};
  group_.run_for(100ms);
  EXPECT_LT(group_.measure_write_stall(), 12s);
  EXPECT_NE(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, KeepsThePrimaryThroughAStallOfEveryDisk) {
  for (Node& node : group_.nodes) node.is_disk_stalled = true;
  group_.run_for(3s);
  standby_.is_disk_stalled = other_standby_.is_disk_stalled = false;
  group_.run_for(200ms);
  primary_.is_disk_stalled = false;
  EXPECT_LT(group_.measure_write_stall(), 200ms);
  EXPECT_EQ(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, ReplacesAPrimaryWhoseDiskStalls) {
  primary_.is_disk_stalled = true;
  EXPECT_LT(group_.measure_write_stall(), 1200ms);
}

TEST_P(GroupMemberTest, APrimaryWhoseDiskStallsSaysOnceWhyItHandsOver) {
  primary_.is_disk_stalled = true;
  std::optional<SwitchoverPolicy::Decision> handover;
  ASSERT_NE(group_.run_until(
                [&] { return handover || (handover = primary_.member->take_handover()); }, 5s),
            kNever);
  EXPECT_EQ(handover->reason, "its disk has stalled");
  EXPECT_FALSE(primary_.member->take_handover());
}

TEST_P(CommitOnAllTest, RecoversWhenThePrimaryLosesEtcdAndAStandby) {
  group_.cut_links = {{"a", "etcd"}};
  group_.crash_node(other_standby_);
  EXPECT_LT(group_.measure_write_stall(), 4s);
  // The standby makes the claim, for the previous primary if that has the longer log.
  EXPECT_GT(group_.etcd_state->epoch, 1);
  ASSERT_NE(group_.find_serving_node(), nullptr);
  EXPECT_EQ(group_.find_serving_node()->name, group_.etcd_state->primary);
  EXPECT_THAT(group_.etcd_state->in_sync,
              testing::UnorderedElementsAre(Replica{"a", primary_.disk.disk_id},
                                            Replica{"b", standby_.disk.disk_id}));
}

TEST_P(GroupMemberTest, KeepsTheLeaseWhileRemovingASilentStandby) {
  standby_.is_paused = true;
  EXPECT_EQ(group_.run_until([&] { return group_.find_serving_node() != &primary_; }, 5s), kNever);
  standby_.is_paused = false;
  EXPECT_LT(wait_until_intact(), 2s);
  EXPECT_EQ(group_.etcd_state->epoch, 1);
}

TEST_P(GroupMemberTest, RemovesAStandbyWhoseDiskStalls) {
  standby_.is_disk_stalled = true;
  EXPECT_LT(group_.measure_write_stall(), 600ms);
  group_.run_for(3s);
  EXPECT_EQ(group_.etcd_state->in_sync.size(), 2);
}

TEST_P(GroupMemberTest, AcknowledgesNothingWithoutAStandby) {
  group_.crash_node(standby_);
  group_.crash_node(other_standby_);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  group_.start_node(standby_);
  EXPECT_LT(group_.measure_write_stall(), 2s);
}

TEST_P(GroupMemberTest, ServesThroughAnEtcdOutageAndAStandbyRestart) {
  cut_etcd();
  EXPECT_EQ(group_.run_until([&] { return group_.find_serving_node() != &primary_; }, 20s), kNever);
  group_.crash_node(standby_);
  group_.run_for(3s);
  group_.start_node(standby_);
  EXPECT_LT(group_.measure_write_stall(), 1s);
}

TEST_P(GroupMemberTest, SwitchesOverWithoutWaitingForTheLease) {
  group_.step_down(primary_, "c");
  EXPECT_LT(group_.measure_write_stall(), 500ms);
  EXPECT_NE(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, APrimaryServesWhileEtcdLacksTheClaimForItsSuccessor) {
  group_.claims_before_handover = true;
  cut_etcd();
  group_.step_down(primary_, standby_.name);
  group_.run_for(5s);
  EXPECT_LT(group_.measure_write_stall(), 200ms);
  EXPECT_EQ(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, ASuccessorNeedsNeitherEtcdNorTheLeaseAfterThePrimarysClaim) {
  group_.claims_before_handover = true;
  group_.step_down(primary_, standby_.name);
  ASSERT_LT(group_.run_until([&] { return !primary_.member->get_claimed_successor().empty(); }, 1s),
            kNever);
  cut_etcd();
  // The driver waits until the successor has the whole log.
  standby_.disk.log = primary_.disk.log;
  primary_.member->step_down(standby_.name, group_.get_local_time(primary_));
  EXPECT_LT(group_.measure_write_stall(), 200ms);
  EXPECT_EQ(group_.find_serving_node(), &standby_);
}

TEST_P(GroupMemberTest, RefusesASwitchoverDuringAnEtcdOutage) {
  cut_etcd();
  group_.run_for(2s);
  group_.step_down(primary_, "c");
  EXPECT_EQ(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, ReportsARestoredEtcdAndRefusesASwitchover) {
  const GroupState backup = *group_.etcd_state;
  group_.run_until([&] { return group_.etcd_state != backup; }, 30s);
  group_.run_for(100ms);
  group_.etcd_state = backup;
  group_.run_for(2s);
  for (const Node& node : group_.nodes) {
    EXPECT_THAT(node.member->describe_etcd_fault(), testing::HasSubstr("missing or outdated"));
  }
  group_.step_down(primary_, "c");
  EXPECT_LT(group_.measure_write_stall(), 500ms);
  EXPECT_EQ(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, RefusesASuccessorThatCannotWriteToEtcd) {
  other_standby_.member->set_etcd_write_refusal("database space exceeded");
  group_.run_for(200ms);
  group_.step_down(primary_, "c");
  EXPECT_EQ(group_.find_serving_node(), &primary_);
}

TEST(ElectionTest, ARestartedMemberComparesLogsAgainBeforeItsPromotion) {
  const GroupState state{.version = 1,
                         .epoch = 2,
                         .primary = "b",
                         .primary_process_id = 2,
                         .store_id = "s",
                         .in_sync = {{"b", 2}, {"c", 3}}};
  const auto make_disk = [](uint64_t disk_id) {
    return DiskState{.is_ready = true, .store_id = "s", .disk_id = disk_id, .tail = {1, 9}};
  };
  GroupMember member({.name = "b", .members = {"a", "b", "c"}, .process_id = 2}, {});
  member.receive_etcd_reply({true, state}, {});
  const TimePoint now = TimePoint{} + 2s;
  const auto report_member = [&](const char* name, uint64_t disk_id) {
    member.receive_heartbeat({.sender = name,
                              .recipient = "b",
                              .process_id = disk_id,
                              .echo_process_id = 2,
                              .echo_time = now,
                              .state = state,
                              .disk = make_disk(disk_id),
                              .is_promising = false},
                             now);
    static_cast<void>(member.run_timers(make_disk(2), now));
    return member.get_role().kind;
  };
  EXPECT_EQ(report_member("a", 1), Role::Kind::kIdle);
  EXPECT_EQ(report_member("c", 3), Role::Kind::kPrimary);
}

TEST(ElectionTest, AVoterCountsOnlyAfterThePreviousEpochAndWithoutALongerLog) {
  const GroupState state{.version = 1,
                         .epoch = 2,
                         .primary = "b",
                         .primary_process_id = 2,
                         .store_id = "s",
                         .in_sync = {{"a", 1}, {"b", 2}, {"c", 3}},
                         .commits_on_majority = true};
  const TimePoint epoch_time = TimePoint{} + 2s;
  const auto make_disk = [](uint64_t disk_id) {
    return DiskState{.is_ready = true, .store_id = "s", .disk_id = disk_id, .tail = {1, 9}};
  };
  const auto is_promoted = [&](const std::function<void(Heartbeat&)>& change_report_of_c) {
    GroupMember member({.name = "b", .members = {"a", "b", "c"}, .process_id = 2}, {});
    member.receive_etcd_reply({true, state}, epoch_time);
    for (const Replica& voter : {state.in_sync[0], state.in_sync[2]}) {
      Heartbeat report{.sender = voter.name,
                       .recipient = "b",
                       .process_id = voter.disk_id,
                       .echo_process_id = 2,
                       .echo_time = epoch_time,
                       .state = state,
                       .disk = make_disk(voter.disk_id),
                       .is_promising = false};
      if (voter.name == "c") change_report_of_c(report);
      member.receive_heartbeat(report, epoch_time);
    }
    static_cast<void>(member.run_timers(make_disk(2), epoch_time));
    return member.get_role().kind == Role::Kind::kPrimary;
  };
  EXPECT_TRUE(is_promoted([](Heartbeat&) {}));
  EXPECT_FALSE(is_promoted([](Heartbeat& report) { ++report.disk.tail.position; }));
  EXPECT_FALSE(is_promoted([](Heartbeat& report) { --report.state->epoch; }));
  EXPECT_FALSE(is_promoted([](Heartbeat& report) { report.echo_time -= 1ms; }));
  EXPECT_FALSE(is_promoted([](Heartbeat& report) { report.is_promising = true; }));
}

TEST_P(CommitOnMajorityTest, AnAcknowledgementCountsOnlyUnderItsSendersPromise) {
  cut_etcd();
  group_.run_for(2s);
  group_.cut_links.insert({"c", "a"});
  standby_.is_disk_stalled = true;
  group_.run_for(1100ms);
  ASSERT_EQ(group_.find_serving_node(), &primary_);
  const CommitPositions positions = primary_.member->get_commit_positions();
  primary_.member->record_acknowledgement(1, {"c", other_standby_.disk.disk_id},
                                          primary_.disk.log.back(),
                                          group_.get_local_time(primary_));
  EXPECT_EQ(primary_.member->get_commit_positions(), positions);
}

TEST(ElectionTest, ANewGroupHasTheStoreThatItsMembersExpect) {
  for (const std::string expected_store_id : {"", "s", "other"}) {
    SCOPED_TRACE(expected_store_id);
    GroupMember member({.name = "a", .members = {"a", "b"}, .process_id = 1}, {});
    member.receive_etcd_reply({true, std::nullopt}, {});
    const TimePoint now = TimePoint{} + 2s;
    member.receive_heartbeat(
        {.sender = "b",
         .recipient = "a",
         .process_id = 2,
         .echo_process_id = 1,
         .echo_time = now,
         .disk = {.is_ready = true, .store_id = "new", .expected_store_id = expected_store_id}},
        now);
    const GroupEffects effects =
        member.run_timers({.is_ready = true, .store_id = "s", .disk_id = 1, .tail = {1, 9}}, now);
    EXPECT_EQ(effects.etcd_request && effects.etcd_request->desired, expected_store_id != "other");
  }
}

TEST_P(GroupMemberTest, ALateClaimWaitsForALeaseGrantedAfterItWasSent) {
  group_.etcd_request_delay = 3s;
  group_.cut_links = {{"a", "etcd"}, {"a", "b"}, {"a", "c"}};
  group_.run_for(2s);
  group_.etcd_request_delay = {};
  cut_etcd();
  group_.cut_links.erase({"a", "b"});
  group_.cut_links.erase({"a", "c"});
  ASSERT_LT(group_.run_until([&] { return group_.etcd_state->epoch == 2; }, 5s), kNever);
  ASSERT_EQ(group_.find_serving_node(), &primary_);
  group_.cut_links = {{"a", "etcd"}, {"b", "a"}, {"c", "a"}, {"a", "b"}, {"a", "c"}};
  group_.run_for(3s);
  EXPECT_THAT(group_.find_serving_node(), testing::AnyOf(&standby_, &other_standby_));
}

TEST_P(CommitOnAllTest, ANewPrimaryOverwritesNoInSyncCopyBeforeItsFirstCommit) {
  group_.crash_node(primary_);
  ASSERT_LT(group_.run_until([&] { return group_.etcd_state->epoch == 2; }, 5s), kNever);
  const bool is_standby_elected = group_.etcd_state->primary == standby_.name;
  const Node& elected = is_standby_elected ? standby_ : other_standby_;
  Node& follower = is_standby_elected ? other_standby_ : standby_;
  follower.sync_duration = 100ms;
  ASSERT_LT(group_.run_until([&] { return elected.is_promoted; }, 5s), kNever);
  const Replica in_sync_copy{follower.name, follower.disk.disk_id};
  EXPECT_FALSE(elected.member->may_overwrite(in_sync_copy));
  EXPECT_TRUE(elected.member->may_overwrite({follower.name, group_.make_empty_disk().disk_id}));
  ASSERT_LT(group_.measure_write_stall(), kNever);
  EXPECT_TRUE(elected.member->may_overwrite(in_sync_copy));
}

TEST_P(GroupMemberTest, AnElectedMemberGetsMoreThanALeaseToStart) {
  // With equal logs, the elected member does not release its epoch for a longer one.
  group_.entries_per_tick = 0;
  group_.run_for(200ms);
  group_.step_down(primary_, "");
  ASSERT_LT(group_.run_until([&] { return group_.etcd_state->epoch == 2; }, 5s), kNever);
  Node& elected = group_.nodes.at(group_.etcd_state->primary.at(0) - 'a');
  ASSERT_LT(group_.run_until([&] { return primary_.member->get_state()->epoch == 2; }, 5s), kNever);
  elected.is_paused = true;
  const Duration claim_delay = group_.run_until([&] { return group_.etcd_state->epoch > 2; }, 5s);
  EXPECT_GT(claim_delay, group_.get_lease() * 115 / 100);
  EXPECT_LT(claim_delay, group_.get_lease() * 150 / 100);
}

TEST_P(GroupMemberTest, ALateJoinCannotAddAStandbyThatHasFallenBehind) {
  standby_.is_paused = true;
  group_.run_for(1s);
  group_.etcd_request_delay = 2s;
  standby_.is_paused = false;
  group_.run_for(300ms);
  standby_.is_paused = true;
  group_.run_for(3s);
  group_.etcd_request_delay = {};
  EXPECT_LT(group_.measure_write_stall(), 2s);
}

TEST_P(GroupMemberTest, NeverPromotesAnOldImageOfAnInSyncDisk) {
  group_.crash_node(other_standby_);
  group_.run_for(1s);
  const SimulatedGroup::Disk old_image = standby_.disk;
  group_.run_for(1s);
  group_.crash_node(primary_);
  group_.crash_node(standby_);
  standby_.disk = old_image;
  standby_.disk.is_old_image = true;
  group_.start_node(standby_);
  group_.start_node(other_standby_);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, AWholeSetOfOldImagesDoesNotServeBelowTheRecordedPosition) {
  std::array old_images = {primary_.disk, standby_.disk, other_standby_.disk};
  group_.run_for(10s);
  for (size_t index = 0; index < old_images.size(); ++index) {
    group_.crash_node(group_.nodes[index]);
    old_images[index].is_old_image = true;
    group_.nodes[index].disk = old_images[index];
  }
  for (Node& node : group_.nodes) group_.start_node(node);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("it is an older image"));
}

TEST_P(CommitOnAllTest, AMajorityOfRecentImagesWaitsForTheWholeInSyncSet) {
  group_.run_for(40s);
  std::array old_images = {standby_.disk, other_standby_.disk};
  group_.run_for(1s);
  ASSERT_LT(group_.etcd_state->min_commit_position, old_images[0].log.back());
  for (Node& node : group_.nodes) group_.crash_node(node);
  for (const size_t index : {0, 1}) {
    old_images[index].is_old_image = true;
    group_.nodes[index + 1].disk = old_images[index];
    group_.start_node(group_.nodes[index + 1]);
  }
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("in-sync members: [a]; start them"));
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, AfterAPowerLossAnEmptyMemberReplacesALostOne) {
  for (Node& node : group_.nodes) group_.crash_node(node);
  primary_.disk = group_.make_empty_disk();
  for (Node& node : group_.nodes) group_.start_node(node);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnAllTest, OneUninterruptedMemberSufficesForATakeover) {
  for (Node* node : {&primary_, &standby_}) group_.crash_node(*node);
  group_.start_node(standby_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, AMemberThatIsRestoredWithItsMemoryBecomesInactive) {
  other_standby_.is_disk_stalled = true;
  group_.run_for(40s);
  ASSERT_EQ(group_.etcd_state->in_sync.size(), 2);
  const GroupMember old_memory = *standby_.member;
  SimulatedGroup::Disk old_image = standby_.disk;
  old_image.is_old_image = true;
  group_.run_for(1s);
  group_.crash_node(primary_);
  *standby_.member = old_memory;
  standby_.disk = old_image;
  other_standby_.is_disk_stalled = false;
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_TRUE(standby_.member->is_process_rolled_back());
  group_.crash_node(standby_);
  for (Node* node : {&primary_, &standby_}) group_.start_node(*node);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, APreviousLeaseDelaysATakeoverOnlyWhileItsHolderMayServe) {
  primary_.is_paused = true;
  for (Node* node : {&standby_, &other_standby_}) {
    group_.crash_node(*node);
    node->previous_lease = GroupTiming::kMaxLease;
    group_.start_node(*node);
  }
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("may hold a lease of up to 60000 ms"));
  group_.crash_node(primary_);
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnAllTest, RecordsTheCommitPositionAtGrowingIntervals) {
  const uint64_t version = group_.etcd_state->version;
  group_.run_for(70s);
  EXPECT_THAT(group_.etcd_state->version - version, testing::AnyOf(5, 6));
}

TEST_P(CommitOnAllTest, AStandbyReportsAPrimaryWithoutItsLease) {
  cut_etcd();
  other_standby_.is_paused = true;
  group_.run_for(3s);
  const TimePoint now = group_.get_local_time(standby_);
  EXPECT_EQ(standby_.member->describe_unavailability(now), "the primary a does not hold its lease");
  EXPECT_EQ(standby_.member->find_primary_position(now - 500ms, now), std::nullopt);
}

TEST_P(GroupMemberTest, ARestartedStandbyDoesNotTrustAnEarlierPrimary) {
  other_standby_.is_paused = true;
  group_.run_for(1s);
  const SimulatedGroup::Disk old_image = standby_.disk;
  primary_.is_paused = true;
  other_standby_.is_paused = false;
  group_.cut_links = {{"a", "etcd"}, {"b", "a"}, {"c", "a"}};
  group_.run_for(5s);
  ASSERT_EQ(group_.find_serving_node(), &standby_);

  group_.crash_node(standby_);
  standby_.disk = old_image;
  standby_.disk.is_old_image = true;
  group_.cut_links = {{"a", "etcd"}, {"b", "etcd"}, {"c", "a"}, {"c", "b"}};
  group_.run_for(1s);
  group_.start_node(standby_);
  primary_.is_paused = false;
  EXPECT_EQ(group_.measure_write_stall(), kNever);
}

TEST_P(GroupMemberTest, KeepsADivergedInSyncCopyUntilAnotherReplacesIt) {
  group_.crash_node(other_standby_);
  group_.run_for(1s);
  group_.cut_links = {{"a", "b"}, {"a", "c"}};
  group_.run_for(200ms);
  group_.crash_node(primary_);
  const uint64_t disk_id = primary_.disk.disk_id;
  other_standby_.is_disk_stalled = true;
  group_.start_node(other_standby_);
  ASSERT_LT(group_.run_until([&] { return standby_.promoted_epoch != 0; }, 5s), kNever);
  group_.cut_links.clear();
  group_.start_node(primary_);
  group_.run_for(5s);
  EXPECT_EQ(primary_.disk.disk_id, disk_id);
  other_standby_.is_disk_stalled = false;
  EXPECT_LT(wait_until_intact(), 2s);
  EXPECT_NE(primary_.disk.disk_id, disk_id);
}

TEST_P(GroupMemberTest, RecoversFromTheLossOfEtcdData) {
  for (Node& node : group_.nodes) group_.crash_node(node);
  group_.run_for(1s);
  group_.etcd_state.reset();
  group_.start_node(standby_);
  group_.start_node(other_standby_);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, AMemberThatOutlivedItsGroupFollowsTheRebuiltOne) {
  for (Node* node : {&primary_, &standby_}) group_.crash_node(*node);
  Node survivor = std::move(other_standby_);
  other_standby_ = {.name = survivor.name, .disk = group_.make_empty_disk()};
  group_.run_for(1s);
  group_.etcd_state.reset();
  for (Node& node : group_.nodes) group_.start_node(node);
  ASSERT_LT(group_.run_until([&] { return group_.etcd_state.has_value(); }, 5s), kNever);
  other_standby_ = std::move(survivor);
  EXPECT_LT(group_.measure_write_stall(), 3s);
  EXPECT_LT(wait_until_intact(), 3s);
}

TEST_P(GroupMemberTest, AnOldImageWaitsForAVoterThatIsNoLongerConfigured) {
  group_.crash_node(standby_);
  group_.run_for(40s);
  SimulatedGroup::Disk old_image = primary_.disk;
  old_image.is_old_image = true;
  group_.run_for(1s);
  group_.crash_node(primary_);
  primary_.disk = old_image;
  other_standby_.is_paused = true;
  for (Node* node : {&primary_, &standby_}) {
    node->unconfigured_members = {"c"};
    group_.start_node(*node);
  }
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("[c] are voters, although group.toml"));
  other_standby_.is_paused = false;
  EXPECT_LT(group_.measure_write_stall(), 4s);
}

TEST_P(GroupMemberTest, AStandbyThatHasForgottenANewMemberDoesNotRejoinWithoutEtcd) {
  for (Node& node : group_.nodes) {
    group_.crash_node(node);
    node.unconfigured_members = {"c"};
  }
  for (Node* node : {&primary_, &standby_}) group_.start_node(*node);
  group_.etcd_state.reset();
  ASSERT_LT(group_.measure_write_stall(), 5s);
  Node& standby = group_.find_serving_node() == &primary_ ? standby_ : primary_;
  const auto restart_standby = [&](std::set<std::string> unconfigured_members) {
    group_.crash_node(standby);
    standby.unconfigured_members = std::move(unconfigured_members);
    group_.start_node(standby);
    return group_.measure_write_stall();
  };
  ASSERT_LT(restart_standby({}), 3s);
  group_.run_for(5s);
  group_.cut_links = {{"a", "etcd"}, {"b", "etcd"}};
  EXPECT_EQ(restart_standby({"c"}), kNever);

  group_.cut_links.clear();
  group_.run_for(5s);
  group_.cut_links = {{"a", "etcd"}, {"b", "etcd"}};
  EXPECT_LT(restart_standby({"c"}), 3s);
}

TEST_P(GroupMemberTest, AStepOfTheStandbysClocksDoesNotEndTheirPromises) {
  for (const char* name : {"b", "c"}) group_.cut_links.insert({{"a", name}, {name, "a"}});
  group_.cut_links.insert({"a", "etcd"});
  group_.run_for(10ms);
  for (Node* node : {&standby_, &other_standby_}) {
    node->clock_offset += 1h;
    node->member->record_clock_step(1h);
  }
  group_.run_for(3s);
  EXPECT_EQ(group_.violation, "");
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, MembersFollowAPrimaryThatIsNoLongerConfigured) {
  for (Node* node : {&standby_, &other_standby_}) {
    group_.crash_node(*node);
    node->unconfigured_members = {"a"};
    group_.start_node(*node);
    group_.run_for(3s);
    EXPECT_EQ(group_.etcd_state->in_sync.size(), 3);
  }
  group_.step_down(primary_, "");
  EXPECT_LT(group_.measure_write_stall(), 3s);
  group_.run_for(3s);
  EXPECT_FALSE(group_.is_intact(primary_));
}

TEST_P(GroupMemberTest, NoStaleMemberTakesOverWithARestoredStateOfTheSameEpoch) {
  group_.crash_node(standby_);
  group_.run_for(2s);
  const GroupState backup = *group_.etcd_state;
  group_.crash_node(other_standby_);
  group_.start_node(standby_);
  ASSERT_LT(group_.measure_write_stall(), 3s);
  group_.run_for(100ms);
  for (Node* node : {&primary_, &standby_}) group_.crash_node(*node);
  group_.run_for(100ms);
  group_.is_etcd_restored = true;
  group_.etcd_state = backup;
  primary_.disk = group_.make_empty_disk();
  for (Node& node : group_.nodes) group_.start_node(node);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("missing or outdated"));
  for (Node& node : group_.nodes) group_.crash_node(node);
  group_.run_for(100ms);
  group_.etcd_state.reset();
  for (Node& node : group_.nodes) group_.start_node(node);
  EXPECT_LT(group_.measure_write_stall(), 4s);
}

TEST_P(GroupMemberTest, ARestartedMemberAndAnEmptyVoterWaitForAMemberThatMayKnowALaterState) {
  group_.crash_node(standby_);
  group_.run_for(2s);
  const GroupState backup = *group_.etcd_state;
  group_.crash_node(other_standby_);
  group_.start_node(standby_);
  ASSERT_LT(group_.measure_write_stall(), 3s);
  group_.run_for(100ms);
  for (Node* node : {&primary_, &standby_}) group_.crash_node(*node);
  group_.run_for(100ms);
  group_.is_etcd_restored = true;
  group_.etcd_state = backup;
  primary_.disk = group_.make_empty_disk();
  for (Node* node : {&primary_, &other_standby_}) group_.start_node(*node);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("only the unreachable members [b]"));
  EXPECT_EQ(group_.etcd_state, backup);
}

/// The parameter says whether the standby reaches the primary again before that is cut off.
class ShortenedLeaseTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(CatchesUp, ShortenedLeaseTest, testing::Bool());

TEST_P(ShortenedLeaseTest, AnOldImageDoesNotEndThePromiseOfItsPreviousProcess) {
  SimulatedGroup group(1, 3, /*commits_on_all=*/true);
  for (Node& node : group.nodes) {
    group.crash_node(node);
    node.lease = 10s;
    group.start_node(node);
  }
  group.run_for(25s);
  ASSERT_EQ(group.find_serving_node(), group.nodes.data());
  Node& standby = group.nodes[1];
  if (GetParam()) {
    group.crash_node(group.nodes[2]);
    group.run_for(1s);
  }
  group.crash_node(standby);
  standby.lease = 1s;
  group.start_node(standby);
  if (GetParam()) group.run_for(500ms);
  group.cut_links = {{"a", "etcd"}, {"a", "b"}, {"b", "a"}, {"a", "c"}, {"c", "a"}};
  group.start_node(group.nodes[2]);
  group.run_for(15s);
  EXPECT_EQ(group.violation, "");
  EXPECT_THAT(group.find_serving_node(), testing::AnyOf(&standby, &group.nodes[2]));
}

TEST_P(GroupMemberTest, AStalledPrimaryHandsOverToTheStandbyThatReachesEtcd) {
  group_.cut_links = {{"b", "etcd"}};
  group_.entries_per_tick = 0;
  group_.run_for(2s);
  EXPECT_EQ(primary_.member->find_successor({}, group_.get_local_time(primary_)), "c");
}

TEST_P(GroupMemberTest, APrimaryWithoutEtcdHandsOverWhenAMemberWaitsToJoin) {
  group_.crash_node(other_standby_);
  group_.run_for(5s);
  group_.entries_per_tick = 0;
  group_.run_for(40s);
  group_.cut_links = {{"a", "etcd"}};
  group_.run_for(3s);
  group_.start_node(other_standby_);
  EXPECT_LT(group_.run_until([&] { return group_.is_intact(other_standby_); }, 10s), 6s);
}

TEST_P(CommitOnMajorityTest, AProposalThatNeverReachedEtcdBindsNoCommit) {
  group_.reports_unsent_requests = true;
  cut_etcd();
  group_.crash_node(standby_);
  group_.run_for(2s);
  group_.start_node(standby_);
  group_.run_for(1s);
  group_.crash_node(other_standby_);
  EXPECT_LT(group_.measure_write_stall(), 1s);
}

TEST_P(GroupMemberTest, TheLastMemberOfAnEarlierVersionStaysAVoterAfterItsHandover) {
  for (Node* node : {&standby_, &other_standby_}) {
    group_.crash_node(*node);
    node->protocol_version = 2;
    group_.start_node(*node);
    group_.run_for(3s);
  }
  primary_.sync_duration = 200ms;  // Its store reopens late.
  group_.step_down(primary_, "");
  group_.run_for(300ms);
  primary_.sync_duration = {};
  group_.run_for(5s);
  EXPECT_EQ(group_.etcd_state->log_protocol_version, 1);
  EXPECT_EQ(group_.find_serving_node(), &primary_);
}

TEST_P(GroupMemberTest, AMemberWhoseDiskHadALaterProcessDoesNotTakeOverAlone) {
  group_.crash_node(other_standby_);
  group_.run_for(1s);
  group_.crash_node(primary_);
  group_.run_for(100ms);
  standby_.member->record_later_process(group_.get_local_time(standby_));
  group_.start_node(other_standby_);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, AMemoryImageOfOneOfTwoVotersWaitsForTheOther) {
  for (const bool is_primary : {false, true}) {
    SCOPED_TRACE(is_primary);
    SimulatedGroup group(std::get<0>(GetParam()), 3, std::get<1>(GetParam()));
    group.run_for(5s);
    Node& restored = group.nodes[is_primary ? 0 : 1];
    Node& other_voter = group.nodes[is_primary ? 1 : 0];
    group.crash_node(group.nodes[2]);
    group.run_for(40s);
    const GroupState state = *group.etcd_state;
    const GroupMember old_memory = *restored.member;
    SimulatedGroup::Disk old_image = restored.disk;
    old_image.is_old_image = true;
    ASSERT_LT(group.measure_write_stall(), 200ms);
    ASSERT_EQ(group.etcd_state, state);
    group.crash_node(other_voter);
    restored.is_paused = true;
    group.run_for(2s);
    *restored.member = old_memory;
    restored.disk = old_image;
    restored.is_paused = false;
    group.start_node(group.nodes[2]);
    EXPECT_EQ(group.measure_write_stall(), kNever);
    EXPECT_THAT(group.describe_nodes(), testing::HasSubstr("was suspended"));
    if (is_primary) group.crash_node(restored);
    for (Node& node : group.nodes) group.start_node(node);
    EXPECT_LT(group.measure_write_stall(), 3s);
    EXPECT_EQ(group.violation, "");
  }
}

TEST_P(CommitOnAllTest, AMemoryImageOfThePrimaryDoesNotServeWithRestartedStandbys) {
  group_.run_for(40s);
  const GroupMember old_memory = *primary_.member;
  SimulatedGroup::Disk old_image = primary_.disk;
  old_image.is_old_image = true;
  ASSERT_LT(group_.measure_write_stall(), 200ms);
  group_.entries_per_tick = 0;
  for (Node* node : {&standby_, &other_standby_}) group_.crash_node(*node);
  primary_.is_paused = true;
  group_.run_for(2s);
  *primary_.member = old_memory;
  primary_.disk = old_image;
  primary_.is_paused = false;
  for (Node* node : {&standby_, &other_standby_}) group_.start_node(*node);
  group_.run_for(3s);
  EXPECT_TRUE(primary_.member->is_process_rolled_back());
  group_.crash_node(primary_);
  group_.start_node(primary_);
  group_.entries_per_tick = 1;
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnMajorityTest, AMemoryImageDoesNotServeWithAVoterThatWasCutOff) {
  for (const bool is_primary : {false, true}) {
    SCOPED_TRACE(is_primary);
    SimulatedGroup group(std::get<0>(GetParam()), 3);
    group.run_for(5s);
    Node& restored = group.nodes[is_primary ? 0 : 1];
    Node& partner = group.nodes[is_primary ? 1 : 0];
    group.cut_links = {{"a", "etcd"}, {"b", "etcd"}};
    group.run_for(5s);
    group.cut_links.insert({{"a", "c"}, {"c", "a"}, {"b", "c"}, {"c", "b"}});
    group.run_for(1s);
    const GroupMember old_memory = *restored.member;
    SimulatedGroup::Disk old_image = restored.disk;
    old_image.is_old_image = true;
    ASSERT_LT(group.measure_write_stall(), 200ms);
    group.crash_node(partner);
    restored.is_paused = true;
    group.run_for(2s);
    *restored.member = old_memory;
    restored.disk = old_image;
    restored.is_paused = false;
    group.cut_links.clear();
    EXPECT_EQ(group.measure_write_stall(), kNever) << group.describe_nodes();
    if (is_primary) group.crash_node(restored);
    for (Node& node : group.nodes) group.start_node(node);
    EXPECT_LT(group.measure_write_stall(), 3s);
    EXPECT_EQ(group.violation, "");
  }
}

TEST_P(GroupMemberTest, ASuspendedStandbyTakesOverAloneOnceItHasCaughtUp) {
  group_.crash_node(other_standby_);
  group_.run_for(1s);
  standby_.is_paused = true;
  group_.run_for(2s);
  standby_.is_paused = false;
  group_.run_for(500ms);
  group_.crash_node(primary_);
  group_.start_node(other_standby_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, ASuspendedStandbyTakesOverOnceTheOtherVoterIsReplaced) {
  group_.crash_node(other_standby_);
  group_.run_for(1s);
  group_.crash_node(primary_);
  group_.run_for(100ms);
  standby_.member->record_suspension(group_.get_local_time(standby_));
  group_.start_node(other_standby_);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  primary_.disk = group_.make_empty_disk();
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, AStallAfterTheLossOfTheOtherVoterIsNoSuspension) {
  group_.crash_node(other_standby_);
  group_.run_for(1s);
  group_.crash_node(standby_);
  group_.run_for(1s);
  primary_.is_paused = true;
  group_.run_for(3s);
  primary_.is_paused = false;
  group_.start_node(other_standby_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, TwoSuspendedStandbysTakeOverTogether) {
  group_.crash_node(primary_);
  standby_.is_paused = other_standby_.is_paused = true;
  group_.run_for(5s);
  standby_.is_paused = other_standby_.is_paused = false;
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, TwoStandbysThatStallAfterTheLossOfThePrimaryTakeOver) {
  cut_etcd();
  group_.crash_node(primary_);
  group_.run_for(1s);
  standby_.is_paused = other_standby_.is_paused = true;
  group_.run_for(2s);
  standby_.is_paused = other_standby_.is_paused = false;
  group_.cut_links.clear();
  EXPECT_LT(group_.measure_write_stall(), 5s);
}

TEST_P(GroupMemberTest, AStallAtTheStartOfAnOutageOfEtcdCausesNoHandover) {
  group_.cut_links.insert({"a", "etcd"});
  ASSERT_LT(group_.run_until([&] { return !primary_.member->is_etcd_available(); }, 5s), 5s);
  cut_etcd();
  for (Node& node : group_.nodes) node.is_paused = true;
  group_.run_for(1500ms);
  for (Node& node : group_.nodes) node.is_paused = false;
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(GroupMemberTest, AnOldImageOfTheOnlyVoterOfARebuiltGroupDoesNotServe) {
  SimulatedGroup::Disk old_image = primary_.disk;
  old_image.is_old_image = true;
  group_.run_for(1s);
  group_.entries_per_tick = 0;
  group_.run_for(1s);
  for (Node& node : group_.nodes) group_.crash_node(node);
  group_.run_for(1s);
  group_.etcd_state.reset();
  for (Node& node : group_.nodes) group_.start_node(node);
  ASSERT_LT(group_.run_until([&] { return group_.etcd_state.has_value(); }, 5s), kNever);
  ASSERT_EQ(group_.etcd_state->primary, "a");
  group_.crash_node(primary_);
  primary_.disk = old_image;
  group_.start_node(primary_);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
}

TEST_P(CommitOnMajorityTest, NoSingleStandbyOrDiskDelaysACommit) {
  for (bool* fault :
       {&standby_.is_paused, &other_standby_.is_disk_stalled, &primary_.is_disk_stalled}) {
    *fault = true;
    for (int count = 0; count < 10; ++count) EXPECT_LT(group_.measure_write_stall(), 100ms);
    *fault = false;
    group_.run_for(10s);
    ASSERT_EQ(group_.etcd_state->in_sync.size(), 3);
  }
  EXPECT_EQ(group_.etcd_state->epoch, 1);
}

TEST_P(CommitOnMajorityTest, APrimaryThatStepsDownAndRestartsDoesNotNeedAnAbsentVoter) {
  group_.crash_node(other_standby_);
  group_.run_for(50ms);
  group_.entries_per_tick = 0;
  group_.run_for(50ms);  // The successor gets the log first.
  group_.step_down(primary_, "b");
  group_.crash_node(primary_);
  group_.run_for(2s);
  ASSERT_EQ(group_.etcd_state->in_sync.size(), 3);
  group_.entries_per_tick = 1;
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnMajorityTest, ASuccessorDoesNotYieldToUncommittedEntriesOfARestartedPrimary) {
  group_.crash_node(other_standby_);
  group_.run_for(50ms);
  group_.entries_per_tick = 0;
  group_.run_for(50ms);
  primary_.disk.log.push_back(primary_.disk.log.back() + 1);
  primary_.disk.durable_count = primary_.disk.log.size();
  group_.step_down(primary_, "b");
  group_.crash_node(primary_);
  group_.run_for(2s);
  ASSERT_EQ(group_.etcd_state->in_sync.size(), 3);
  group_.entries_per_tick = 1;
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
  EXPECT_EQ(group_.find_serving_node(), &standby_);
}

TEST_P(CommitOnMajorityTest, ALaggingSuccessorWaitsForThePrimaryThatSteppedDown) {
  group_.cut_links = {{"a", "b"}};
  group_.run_for(150ms);
  group_.crash_node(other_standby_);
  group_.cut_links.clear();
  group_.step_down(primary_, "b");
  group_.crash_node(primary_);
  other_standby_.disk = group_.make_empty_disk();
  group_.start_node(other_standby_);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnMajorityTest, StandbysFailInTurnDuringAnEtcdOutage) {
  cut_etcd();
  group_.run_for(2s);
  for (Node* node : {&standby_, &other_standby_}) {
    node->is_paused = true;
    group_.run_for(2s);
    EXPECT_LT(group_.measure_write_stall(), 100ms);
    node->is_paused = false;
    group_.run_for(1s);
  }
}

TEST_P(CommitOnMajorityTest, AFailedStandbyNeedsNoEtcd) {
  cut_etcd();
  group_.crash_node(other_standby_);
  EXPECT_EQ(group_.run_until([&] { return group_.find_serving_node() != &primary_; }, 20s), kNever);
  EXPECT_LT(group_.measure_write_stall(), 100ms);
}

TEST_P(CommitOnMajorityTest, AStandbyThatAloneLosesThePrimaryDoesNotDeposeIt) {
  group_.cut_links = {{"a", "etcd"}, {"a", "b"}, {"b", "a"}};
  group_.run_for(10s);
  EXPECT_EQ(group_.etcd_state->epoch, 1);
  EXPECT_LT(group_.measure_write_stall(), 100ms);
}

TEST_P(CommitOnMajorityTest, ReportsTheLagOfAVoter) {
  other_standby_.is_disk_stalled = true;
  group_.run_for(300ms);
  for (const Node* node : {&primary_, &standby_}) {
    const auto lags = node->member->list_lags(group_.get_local_time(*node));
    EXPECT_THAT(lags.at("c"), testing::AllOf(testing::Gt(150ms), testing::Lt(350ms)));
    EXPECT_LT(lags.at("b"), 100ms);
  }
}

TEST_P(CommitOnMajorityTest, ALaggingVoterDoesNotTakeOverWithARestartedOne) {
  SimulatedGroup::Disk old_image = standby_.disk;
  old_image.is_old_image = true;
  group_.cut_links = {{"a", "c"}};
  group_.run_for(200ms);
  for (Node* node : {&primary_, &standby_}) group_.crash_node(*node);
  standby_.disk = old_image;
  group_.start_node(standby_);
  group_.cut_links.clear();
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("the last writes may be only on"));
  group_.start_node(primary_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnMajorityTest, AfterAPowerLossTwoOfThreeVotersWaitForTheThird) {
  for (Node& node : group_.nodes) group_.crash_node(node);
  for (Node* node : {&primary_, &standby_}) group_.start_node(*node);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(), testing::HasSubstr("in-sync members: [c]; start them"));
  other_standby_.disk = group_.make_empty_disk();
  group_.start_node(other_standby_);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnMajorityTest, AfterAPowerLossTwoMembersServeIfTheThirdWasAbsentBefore) {
  group_.crash_node(other_standby_);
  group_.run_for(1s);
  for (Node* node : {&primary_, &standby_}) group_.crash_node(*node);
  for (Node* node : {&primary_, &standby_}) group_.start_node(*node);
  EXPECT_LT(group_.measure_write_stall(), 3s);
}

TEST_P(CommitOnMajorityTest, StopsAndSaysWhyAfterTheLossOfTwoDisks) {
  for (Node* node : {&primary_, &standby_}) {
    group_.crash_node(*node);
    node->disk = group_.make_empty_disk();
    group_.start_node(*node);
  }
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  EXPECT_THAT(group_.describe_nodes(),
              testing::HasSubstr("2 of the 3 voters have lost their data"));
}

TEST_P(GroupMemberTest, TwoRestartedMembersDoNotConfirmAStateToEachOther) {
  cut_etcd();
  for (Node* node : {&standby_, &other_standby_}) group_.crash_node(*node);
  for (Node* node : {&standby_, &other_standby_}) group_.start_node(*node);
  group_.run_for(100ms);
  EXPECT_EQ(group_.measure_write_stall(), kNever);
  group_.cut_links.erase({"b", "etcd"});
  EXPECT_LT(group_.measure_write_stall(), 2s);
}

/// Injects random faults. At most one disk at a time is replaced by an empty or old one.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedGroup& group) : group_(group) {}

  void inject_fault() {
    if (group_.are_all_intact()) may_replace_disk_ = true;
    Node& node = draw_node();
    switch (group_.draw_below(14)) {
      case 0:
        return group_.crash_node(node);
      case 1:
        group_.crash_node(node);
        return group_.start_node(node);
      case 2:
        node.is_paused = node.member != nullptr;
        return;
      case 3:
      case 4:
        group_.cut_links.insert({draw_endpoint(), draw_endpoint()});
        return;
      case 5:
        for (const Node& other : group_.nodes) group_.cut_links.insert({node.name, other.name});
        return;
      case 6:
        old_images_[node.name] = node.disk;
        old_images_[node.name].is_old_image = true;
        // An image from before the group is never overwritten, so it needs an administrator.
        if (node.disk.is_standalone) old_images_.erase(node.name);
        node.is_disk_stalled = true;
        return;
      case 7:
        return replace_disk(node);
      case 8:
        if (node.member && !node.is_paused) group_.step_down(node, "");
        return;
      case 9:
        for (Node& other : group_.nodes) group_.crash_node(other);
        [[fallthrough]];
      case 10:
        for (Node& other : group_.nodes) group_.start_node(other);
        return;
      default:
        return end_faults();
    }
  }

  /// Every member loses power. All but one complete in-sync replica return, with old images.
  void roll_back_all_but_one() {
    for (Node& node : group_.nodes) group_.crash_node(node);
    group_.run_for(7s);  // Until no request to etcd is in flight.
    const Node& survivor = draw_node();
    if (!group_.is_intact(survivor)) return;
    may_replace_disk_ = false;
    for (Node& node : group_.nodes) {
      if (&node == &survivor) continue;
      if (old_images_.contains(node.name)) node.disk = old_images_[node.name];
      group_.start_node(node);
    }
  }

  void save_images() {
    for (const Node& node : group_.nodes) {
      old_images_[node.name] = node.disk;
      old_images_[node.name].is_old_image = true;
    }
  }

  /// Makes one member slow, or none, which changes the in-sync set.
  void move_slowness() {
    end_slowness();
    const Duration delay = (20 + group_.draw_below(250)) * 1ms;
    if (group_.draw_below(3) == 0) return;
    Node& node = draw_node();
    (group_.draw_below(2) == 0 ? node.send_delay : node.sync_duration) = delay;
  }

  void end_slowness() {
    for (Node& node : group_.nodes) node.send_delay = node.sync_duration = {};
  }

  void end_faults() {
    group_.cut_links.clear();
    for (Node& node : group_.nodes) {
      node.is_paused = node.is_disk_stalled = false;
      group_.start_node(node);
    }
  }

 private:
  Node& draw_node() {
    Node* serving_node = group_.draw_below(3) == 0 ? group_.find_serving_node() : nullptr;
    return serving_node ? *serving_node : group_.nodes[group_.draw_below(group_.nodes.size())];
  }
  std::string draw_endpoint() { return group_.draw_below(4) == 0 ? "etcd" : draw_node().name; }

  void replace_disk(Node& node) {
    const bool has_other_copy =
        std::any_of(group_.nodes.begin(), group_.nodes.end(),
                    [&](const Node& other) { return &other != &node && group_.is_intact(other); });
    if (!may_replace_disk_ || !has_other_copy) return;
    may_replace_disk_ = false;
    group_.crash_node(node);
    const auto image = old_images_.find(node.name);
    node.disk = image != old_images_.end() && group_.draw_below(3) != 0 ? image->second
                                                                        : group_.make_empty_disk();
    group_.start_node(node);
  }

  SimulatedGroup& group_;
  std::map<std::string, SimulatedGroup::Disk> old_images_;
  bool may_replace_disk_ = false;
};

uint64_t get_environment_number(const char* name, uint64_t fallback) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::stoull(value) : fallback;
}

/// The parameter says whether members also become slow.
class GroupScheduleTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(HasSlowMembers, GroupScheduleTest, testing::Bool());

TEST_P(GroupScheduleTest, StaysSafeUnderRandomFaultsAndRecoversAfterThem) {
  const uint64_t first_seed = get_environment_number("RANGEFS_FIRST_SEED", 0);
  const uint64_t seed_count = get_environment_number("RANGEFS_SEED_COUNT", 100);
  Epoch epoch_count = 0;
  uint64_t reduced_set_fault_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("RANGEFS_FIRST_SEED=" + std::to_string(seed));
    SimulatedGroup group(seed, std::array{3, 3, 2, 5}[seed % 4], seed % 7 < 2);
    FaultInjector injector(group);
    if (seed % 5 == 1) group.set_standalone_data(group.nodes.back());
    const bool is_upgraded = seed % 5 >= 3;
    group.disorder_percent = std::array{0, 3, 15}[seed % 3];
    group.reports_unsent_requests = seed % 13 < 6;
    for (int fault_index = 0; fault_index < 40; ++fault_index) {
      if (GetParam() && fault_index % 3 == 0) injector.move_slowness();
      group.run_for(group.draw_below(group.draw_below(2) == 0 ? 100 : 2500) * 1ms);
      reduced_set_fault_count +=
          group.etcd_state && group.etcd_state->in_sync.size() < group.nodes.size();
      injector.inject_fault();
      // The next process of one member has the other commit rule, as during an upgrade from 0.5.0.
      if (seed % 11 < 3) {
        group.nodes[fault_index % group.nodes.size()].commits_on_all = (fault_index + seed) % 7 < 4;
      }
      if (is_upgraded && fault_index >= 10 && fault_index % 6 == 4) {
        Node& node = group.nodes[fault_index / 6 % group.nodes.size()];
        group.crash_node(node);
        node.protocol_version = 2;
        group.start_node(node);
      }
    }
    injector.end_faults();
    injector.end_slowness();
    group.disorder_percent = 0;
    group.run_for(4s);
    const Duration write_stall = group.measure_write_stall();
    SCOPED_TRACE(group.describe_nodes());
    ASSERT_EQ(group.violation, "");
    ASSERT_LT(write_stall, 4s);
    ASSERT_LT(group.run_until([&] { return group.are_all_intact(); }, 5s), kNever);
    epoch_count += group.epoch_count;
  }
  EXPECT_GT(epoch_count, 4 * seed_count);
  EXPECT_GT(reduced_set_fault_count, seed_count);
}

TEST(SwitchoverScheduleTest, StaysSafeWithClaimsForASuccessorUnderRandomFaults) {
  const uint64_t first_seed = get_environment_number("RANGEFS_FIRST_SEED", 0);
  const uint64_t seed_count = get_environment_number("RANGEFS_SEED_COUNT", 40);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("RANGEFS_FIRST_SEED=" + std::to_string(seed));
    SimulatedGroup group(seed, std::array{3, 3, 2, 5}[seed % 4], seed % 7 < 4);
    FaultInjector injector(group);
    group.claims_before_handover = true;
    group.disorder_percent = std::array{0, 3, 15}[seed % 3];
    for (int round = 0; round < 20; ++round) {
      group.run_for(group.draw_below(2500) * 1ms);
      if (Node* node = group.find_serving_node(); node != nullptr && !node->is_paused) {
        group.step_down(*node, "");
      }
      group.run_for(group.draw_below(50) * 1ms);
      injector.inject_fault();
    }
    injector.end_faults();
    group.disorder_percent = 0;
    group.run_for(4s);
    const Duration write_stall = group.measure_write_stall();
    SCOPED_TRACE(group.describe_nodes());
    ASSERT_EQ(group.violation, "");
    ASSERT_LT(write_stall, 4s);
  }
}

TEST(RollbackScheduleTest, StaysSafeWhileOneInSyncReplicaIsComplete) {
  const uint64_t first_seed = get_environment_number("RANGEFS_FIRST_SEED", 0);
  const uint64_t seed_count = get_environment_number("RANGEFS_SEED_COUNT", 100);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("RANGEFS_FIRST_SEED=" + std::to_string(seed));
    SimulatedGroup group(seed, std::array{3, 5}[seed % 2], seed % 3 == 0);
    FaultInjector injector(group);
    for (int round = 0; round < 3; ++round) {
      group.run_for(10s);
      injector.save_images();
      for (uint64_t count = group.draw_below(4); count > 0; --count) {
        injector.inject_fault();
        group.run_for(group.draw_below(1500) * 1ms);
      }
      group.run_for(100ms);
      injector.roll_back_all_but_one();
      group.run_for(5s);
      injector.end_faults();
      const Duration write_stall = group.measure_write_stall();
      SCOPED_TRACE(group.describe_nodes());
      ASSERT_EQ(group.violation, "");
      ASSERT_LT(write_stall, kNever);
    }
  }
}

}  // namespace
}  // namespace rangefs
