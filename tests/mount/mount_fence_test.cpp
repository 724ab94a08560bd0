// The fence's decisions, without a kernel.

#include "posix/fencing/mount_fence.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <set>

#include "mount/fencing/request_classifier.h"

namespace rangefs::mount {
namespace {

constexpr uint64_t kFileHandle = 10;
constexpr uint64_t kOwnerId = 20;
constexpr uint32_t kStatxOpcode = 52;

/// A request with zeroed arguments.
struct RawRequest {
  explicit RawRequest(uint32_t opcode) : header{.opcode = opcode} {}

  template <typename Arguments>
  Arguments& get_mutable_arguments() {
    return *reinterpret_cast<Arguments*>(arguments.data());
  }

  fuse_in_header header;
  std::array<uint64_t, 16> arguments{};
};

class MountFenceTest : public testing::Test {
 protected:
  bool admit_request(FenceRequest request) {
    request.id = ++last_id_;
    return fence_.admit_request(request);
  }

  MountFence fence_;
  uint64_t last_id_ = 0;
};

TEST_F(MountFenceTest, RefusesEveryOpcodeThatIsNotKnownToBeReadOnly) {
  const std::set<uint32_t> expected_opcodes{
      FUSE_LOOKUP,   FUSE_FORGET,    FUSE_GETATTR,      FUSE_READLINK,     FUSE_OPEN,
      FUSE_READ,     FUSE_STATFS,    FUSE_RELEASE,      FUSE_FSYNC,        FUSE_GETXATTR,
      FUSE_FLUSH,    FUSE_LISTXATTR, FUSE_INIT,         FUSE_OPENDIR,      FUSE_READDIR,
      FUSE_FSYNCDIR, FUSE_GETLK,     FUSE_RELEASEDIR,   FUSE_SETLK,        FUSE_SETLKW,
      FUSE_ACCESS,   FUSE_INTERRUPT, FUSE_DESTROY,      FUSE_POLL,         FUSE_READDIRPLUS,
      FUSE_LSEEK,    FUSE_SYNCFS,    FUSE_NOTIFY_REPLY, FUSE_BATCH_FORGET, kStatxOpcode};
  fence_.add_lost_lock(kFileHandle, kOwnerId);
  for (uint32_t opcode = 0; opcode < 256; ++opcode) {
    EXPECT_EQ(admit_request(classify_request(RawRequest{opcode}.header)),
              expected_opcodes.contains(opcode))
        << "opcode=" << opcode;
  }
}

TEST_F(MountFenceTest, RefusesOpensThatCanChangeTheFile) {
  fence_.set_has_predecessor(true);
  for (const int flags : {O_WRONLY, O_RDWR, O_RDONLY | O_TRUNC}) {
    RawRequest request{FUSE_OPEN};
    request.get_mutable_arguments<fuse_open_in>().flags = flags;
    EXPECT_FALSE(admit_request(classify_request(request.header))) << "flags=" << flags;
  }
  fence_.set_has_predecessor(false);
  EXPECT_TRUE(admit_request({.kind = RequestKind::kWritableOpen}));
}

TEST_F(MountFenceTest, EndsWhenEachLostLockHasBeenClosedByItsOwnerOrReleased) {
  fence_.add_lost_lock(kFileHandle, kOwnerId);
  fence_.add_lost_lock(kFileHandle + 1, kOwnerId + 1);
  fence_.record_close(kFileHandle, kOwnerId + 1);
  fence_.remove_description(kFileHandle + 1);
  EXPECT_FALSE(admit_request({}));
  fence_.record_close(kFileHandle, kOwnerId);
  EXPECT_TRUE(admit_request({}));
}

TEST_F(MountFenceTest, RequestsFromBeforeALossStayStaleAfterTheFence) {
  ASSERT_TRUE(admit_request({.kind = RequestKind::kWritableOpen, .thread_id = 1}));
  ASSERT_TRUE(admit_request({.kind = RequestKind::kRead, .thread_id = 2}));
  fence_.add_lost_lock(kFileHandle, kOwnerId);
  fence_.remove_description(kFileHandle);
  ASSERT_TRUE(admit_request({.thread_id = 3}));
  EXPECT_TRUE(fence_.has_stale_request(1));
  EXPECT_FALSE(fence_.has_stale_request(2));
  EXPECT_FALSE(fence_.has_stale_request(3));
}

TEST_F(MountFenceTest, FinishedRequestsAreNeitherStaleNorPending) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(admit_request({.thread_id = 1, .node_id = 5}));
    fence_.add_lost_lock(kFileHandle, kOwnerId);
    fence_.remove_description(kFileHandle);
  }
  for (const uint64_t request_id : {1, 2}) {
    EXPECT_TRUE(fence_.has_stale_request(1));
    EXPECT_TRUE(fence_.has_pending_change(5));
    EXPECT_FALSE(fence_.has_pending_change(6));
    EXPECT_TRUE(fence_.finish_request(request_id).has_value());
  }
  EXPECT_FALSE(fence_.has_stale_request(1));
  EXPECT_FALSE(fence_.has_pending_change(5));
}

TEST_F(MountFenceTest, RevokedCallersAndDescriptionsCanOnlyRelease) {
  fence_.revoke_description(kFileHandle);
  EXPECT_FALSE(admit_request({.kind = RequestKind::kRead, .file_handle = kFileHandle}));
  EXPECT_FALSE(admit_request({.kind = RequestKind::kRead, .is_caller_revoked = true}));
  EXPECT_TRUE(admit_request(
      {.kind = RequestKind::kRelease, .file_handle = kFileHandle, .is_caller_revoked = true}));
}

TEST_F(MountFenceTest, AdmitsTheNameLookupOfARevokedCaller) {
  for (const uint32_t opcode : {FUSE_LOOKUP, FUSE_GETATTR, FUSE_READLINK}) {
    FenceRequest request = classify_request(RawRequest{opcode}.header);
    request.is_caller_revoked = true;
    EXPECT_EQ(admit_request(request), opcode == FUSE_LOOKUP) << "opcode=" << opcode;
  }
}

TEST_F(MountFenceTest, AWaiterOutlastsThePendingChanges) {
  ASSERT_TRUE(admit_request({.kind = RequestKind::kPathLookup, .node_id = 1}));
  ASSERT_TRUE(admit_request({.node_id = 2}));
  auto waiter = std::make_shared<int>();
  const std::weak_ptr<int> observer = waiter;
  fence_.add_change_waiter(std::nullopt, std::exchange(waiter, nullptr));
  EXPECT_FALSE(observer.expired());
  EXPECT_TRUE(fence_.finish_request(last_id_).has_value());
  EXPECT_TRUE(observer.expired());
}

}  // namespace
}  // namespace rangefs::mount
