#include "replication/driver/replica_node.h"

#include <gtest/gtest.h>

#include "replication/test_group.h"

namespace rangefs {
namespace {

/// Three nodes in this process, whose services only record their reply gates.
class ReplicaNodeTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < TestGroup::kMemberCount; ++index) {
      ReplicaNodeHooks hooks;
      hooks.start_service = [this](LogStore&, std::function<bool()> may_reply) {
        const std::lock_guard lock(mutex_);
        for (const auto& earlier_gate : reply_gates_) EXPECT_FALSE(earlier_gate());
        reply_gates_.push_back(std::move(may_reply));
        return tl::expected<void, std::string>{};
      };
      hooks.stop_service = [this] {
        ++blocked_cleanup_count_;
        is_cleanup_blocked_.wait(true);
      };
      hooks.on_failure = [](const std::string& message) { ADD_FAILURE() << message; };
      nodes_.push_back(ReplicaNode::start({group_.get_config_path(index),
                                           TestGroup::get_name(index),
                                           group_.get_data_directory(index),
                                           {.log_bytes = 1 << 20}},
                                          std::move(hooks))
                           .value());
      nodes_.back()->run();
    }
  }
  void TearDown() override {
    is_cleanup_blocked_ = false;
    is_cleanup_blocked_.notify_all();
    for (const auto& node : nodes_) node->stop();
  }

  /// The number of services that have started, or 0 while the latest one may not reply.
  size_t count_services() {
    const std::lock_guard lock(mutex_);
    return !reply_gates_.empty() && reply_gates_.back()() ? reply_gates_.size() : 0;
  }

  /// Returns null unless every member is in sync.
  ReplicaNode* wait_for_primary() {
    ReplicaNode* primary = nullptr;
    EXPECT_TRUE(wait_until([&] {
      for (const auto& node : nodes_) {
        const GroupStatus status = node->get_status();
        if (status.is_serving && std::ranges::all_of(status.members, &MemberStatus::is_in_sync)) {
          primary = node.get();
        }
      }
      return primary != nullptr && count_services() > 0;
    }));
    return primary;
  }

  TestGroup group_;
  std::mutex mutex_;
  std::vector<std::function<bool()>> reply_gates_;
  std::atomic<bool> is_cleanup_blocked_ = false;
  std::atomic<int> blocked_cleanup_count_ = 0;
  std::vector<std::unique_ptr<ReplicaNode>> nodes_;
};

TEST_F(ReplicaNodeTest, TheSuccessorServesWhileThePreviousPrimaryIsStillCleaningUp) {
  ReplicaNode* primary = wait_for_primary();
  ASSERT_NE(primary, nullptr);
  const size_t service_count = count_services();
  is_cleanup_blocked_ = true;
  const auto successor = primary->switch_over({});
  ASSERT_TRUE(successor) << successor.error();
  EXPECT_TRUE(
      wait_until([&] { return count_services() > service_count && blocked_cleanup_count_ > 0; }));
  EXPECT_FALSE(primary->get_status().is_serving);
}

// The start of the successor's service checks that the earlier one may no longer reply.
TEST_F(ReplicaNodeTest, ACrashReportFencesAPrimaryThatStillRunsAndEndsItsEpoch) {
  ReplicaNode* primary = wait_for_primary();
  ASSERT_NE(primary, nullptr);
  const size_t service_count = count_services();
  ExitWatch& watch = primary->get_exit_watch();
  watch.report_crash();
  ASSERT_TRUE(ExitWatch::run_notifier(watch.get_descriptor()));
  EXPECT_FALSE(primary->get_status().is_serving);
  EXPECT_TRUE(wait_until([&] { return count_services() > service_count; }));
}

TEST(ReplicaNodeStartTest, RejectsAnUnknownNodeAndAnotherGroupsDirectory) {
  const TestGroup group;
  ReplicaNodeOptions options{
      group.get_config_path(0), "z", group.get_data_directory(0), {.log_bytes = 1 << 20}};
  EXPECT_EQ(ReplicaNode::start(options, {}).error(),
            group.get_config_path(0) + " has no [[member]] with name=\"z\"");
  ASSERT_TRUE(ReplicaDisk::open(options.data_directory, "other", options.store_options)
                  .value()
                  ->promote_store(1));
  options.node_name = "a";
  EXPECT_EQ(ReplicaNode::start(options, {}).error(),
            options.data_directory.string() + " belongs to group other, not to group test");
}

}  // namespace
}  // namespace rangefs
