#include "posix/fencing/process_fence.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include "posix/fakes.h"

namespace rangefs::posix::test {
namespace {

constexpr pid_t kHolderId = 100;
constexpr pid_t kOtherId = 200;
constexpr uint64_t kFileHandle = 10;
constexpr client::LockOwner kOwner{20, kHolderId};

class ProcessFenceTest : public testing::Test, protected FakeMount {
 protected:
  ProcessFenceTest() { fence_.add_description(kFileHandle, inode_, {}); }

  /// Returns the ID of the pending request, or 0 if it is refused.
  uint64_t start_request(FenceRequest request) {
    request.id = ++last_id_;
    return fence_.admit_request(request) ? request.id : 0;
  }

  bool can_change(pid_t thread_id) {
    const uint64_t request_id = start_request({.thread_id = thread_id});
    return request_id != 0 && fence_.finish_request(request_id) == 0;
  }

  void lose_lock() {
    fence_.record_lock_request(kFileHandle, {}, kOwner);
    server.has_revoked_client = true;
    fence_.handle_lost_file({.file = inode_->handle, .owner_ids = {kOwner.id}});
  }

  void close_descriptor(uint64_t owner_id) {
    start_request(
        {.kind = RequestKind::kRelease, .file_handle = kFileHandle, .closing_owner_id = owner_id});
  }

  void release_description() {
    start_request(
        {.kind = RequestKind::kRelease, .file_handle = kFileHandle, .ends_description = true});
  }

  const std::shared_ptr<Inode> inode_ = make_inode(2);
  FakeFencePublisher publisher_;
  ProcessFence fence_{scheduler, server, processes, publisher_, store_fence};
  uint64_t last_id_ = 0;
};

TEST_F(ProcessFenceTest, LostLockFencesEveryProcessUntilItsOwnerCloses) {
  lose_lock();
  scheduler.advance_time();
  EXPECT_EQ(publisher_.reported_inode_numbers, std::set<ino_t>{2});
  close_descriptor(kOwner.id + 1);
  EXPECT_FALSE(can_change(kOtherId));
  close_descriptor(kOwner.id);
  EXPECT_TRUE(can_change(kOtherId));
  scheduler.advance_time();
  EXPECT_TRUE(publisher_.reported_inode_numbers.empty());
}

TEST_F(ProcessFenceTest, ALostFileExaminesOnlyItsOwnDescriptions) {
  for (uint64_t index = 1; index <= 1000; ++index) {
    fence_.add_description(kFileHandle + index, make_inode(2 + index), {});
    fence_.record_lock_request(kFileHandle + index, {}, kOwner);
  }
  server.loss_query_count = 0;
  lose_lock();
  EXPECT_LT(server.loss_query_count, 10);
  EXPECT_FALSE(can_change(kOtherId));
}

TEST_F(ProcessFenceTest, AttributesOfAFileWithALostDescriptionCannotChange) {
  server.has_revoked_client = true;
  EXPECT_EQ(start_request({.kind = RequestKind::kAttributeChange, .node_id = 2}), 0);
  EXPECT_NE(start_request({.kind = RequestKind::kAttributeChange, .node_id = 3}), 0);
  release_description();
  EXPECT_NE(start_request({.kind = RequestKind::kAttributeChange, .node_id = 2}), 0);
}

TEST_F(ProcessFenceTest, OnlyTheMountsOwnBarrierPassesTheFence) {
  lose_lock();
  EXPECT_NE(start_request({.thread_id = FakeProcessInspector::kOwnId, .may_be_barrier = true}), 0);
  EXPECT_EQ(start_request({.thread_id = kOtherId, .may_be_barrier = true}), 0);
}

TEST_F(ProcessFenceTest, CallWhoseLookupWasPendingAtTheLossFailsAfterTheFence) {
  const auto start_lookup = [this](pid_t thread_id) {
    return start_request(
        {.kind = RequestKind::kPathLookup, .thread_id = thread_id, .is_name_lookup = true});
  };
  processes.calls[kOtherId] = {SYS_unlinkat};
  processes.calls[kOtherId + 1] = {SYS_statx};
  const uint64_t unlink_id = start_lookup(kOtherId);
  const uint64_t stat_id = start_lookup(kOtherId + 1);
  const uint64_t untraceable_id = start_lookup(kOtherId + 2);
  lose_lock();
  release_description();
  EXPECT_EQ(fence_.finish_request(unlink_id), 0);
  EXPECT_FALSE(can_change(kOtherId));
  EXPECT_TRUE(can_change(kOtherId));
  EXPECT_EQ(fence_.finish_request(stat_id), 0);
  EXPECT_TRUE(can_change(kOtherId + 1));
  EXPECT_EQ(fence_.finish_request(untraceable_id), ProcessFence::kStaleLookupError);
}

TEST_F(ProcessFenceTest, PredecessorFencesUntilItIsOutOfUse) {
  publisher_.has_predecessor = true;
  EXPECT_FALSE(can_change(kOtherId));
  publisher_.has_predecessor = false;
  EXPECT_TRUE(can_change(kOtherId));
}

TEST_F(ProcessFenceTest, SuccessorIsToldOfALockerBeforeItsLockAndUntilItsClose) {
  fence_.record_lock_request(kFileHandle, {}, kOwner);
  EXPECT_TRUE(publisher_.has_locker);
  close_descriptor(kOwner.id + 1);
  EXPECT_TRUE(publisher_.has_locker);
  close_descriptor(kOwner.id);
  EXPECT_FALSE(publisher_.has_locker);
}

TEST_F(ProcessFenceTest, LockThatCannotBePublishedIsReleased) {
  publisher_.is_writable = false;
  fence_.record_lock_request(kFileHandle, {}, kOwner);
  EXPECT_TRUE(fence_.release_if_revoked(kFileHandle, kOwner));
  EXPECT_EQ(server.unlocked_owner_ids, std::vector{kOwner.id});
}

TEST_F(ProcessFenceTest, RevokedLocksOutlastThePendingChangesAndWriteBacks) {
  fence_.record_lock_request(kFileHandle, {}, kOwner);
  const uint64_t change_id = start_request({.thread_id = kOtherId});
  auto write_back = store_fence.try_begin_write_back();
  fence_.revoke_process(kHolderId);
  scheduler.advance_time();
  EXPECT_EQ(store_fence.try_begin_write_back(), nullptr);
  EXPECT_EQ(fence_.finish_request(change_id), 0);
  EXPECT_TRUE(server.unlocked_owner_ids.empty());
  write_back.reset();
  EXPECT_EQ(server.unlocked_owner_ids, std::vector{kOwner.id});
}

TEST_F(ProcessFenceTest, RevokedProcessIsRefusedUntilItExits) {
  fence_.record_lock_request(kFileHandle, {}, kOwner);
  fence_.revoke_process(kHolderId);
  release_description();
  EXPECT_TRUE(can_change(kOtherId));
  EXPECT_FALSE(can_change(kHolderId));
  processes.exited_ids.insert(kHolderId);
  EXPECT_TRUE(can_change(kHolderId));
  scheduler.advance_time();
  EXPECT_FALSE(store_fence.is_active());
}

}  // namespace
}  // namespace rangefs::posix::test
