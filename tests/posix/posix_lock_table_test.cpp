#include "posix/locks/posix_lock_table.h"

#include <gtest/gtest.h>

#include "posix/fakes.h"
#include "posix/locks/open_description_table.h"

namespace rangefs::posix::test {
namespace {

using Ranges = std::vector<client::Range>;

constexpr uint64_t kOwnerId = 7;
constexpr pid_t kProcessId = 100;

class PosixLockTableTest : public testing::Test {
 protected:
  PosixLockTable::Request make_request(const OpenHandle& handle, client::Range range,
                                       client::LockType type = client::LockType::kExclusive) {
    return {table_, handle, {.range = range, .type = type, .owner = {kOwnerId}}, kProcessId};
  }

  void acquire_lock(const OpenHandle& handle, client::Range range,
                    client::LockType type = client::LockType::kExclusive) {
    auto request = make_request(handle, range, type);
    table_->record_lock_type(kOwnerId, range, type == client::LockType::kExclusive);
    request.record_grant();
  }

  const std::shared_ptr<PosixLockTable> table_ = std::make_shared<PosixLockTable>();
  OpenHandle first_;
  OpenHandle second_;
};

TEST_F(PosixLockTableTest, FailedRequestUndoesOnlyItsOwnChanges) {
  acquire_lock(first_, {0, 10});
  acquire_lock(first_, {10, 10}, client::LockType::kShared);
  const auto other = make_request(second_, {40, 10});
  const auto request = make_request(first_, {5, 40});
  EXPECT_EQ(request.list_added_ranges(), (Ranges{{20, 20}}));
  EXPECT_EQ(request.list_upgraded_ranges(), (Ranges{{10, 10}}));
}

TEST_F(PosixLockTableTest, ReleaseKeepsTheLocksThroughOtherDescriptions) {
  acquire_lock(first_, {0, 20});
  acquire_lock(second_, {10, 20});
  auto releases = table_->remove_handle(first_);
  ASSERT_EQ(releases.size(), 1);
  EXPECT_EQ(releases[0].range, (client::Range{0, 10}));
  EXPECT_EQ(table_->list_nonexclusive_ranges(kOwnerId, {0, 30}), (Ranges{{0, 10}}));
  releases = table_->remove_handle(second_);
  ASSERT_EQ(releases.size(), 1);
  EXPECT_EQ(releases[0].range, std::nullopt);
  EXPECT_TRUE(releases[0].ends_last_exclusive_lock);
  EXPECT_TRUE(table_->is_empty());
}

TEST_F(PosixLockTableTest, CloseEndsTheLocksButNotThePendingRequests) {
  acquire_lock(first_, {0, 10});
  const auto request = make_request(second_, {20, 10});
  EXPECT_TRUE(table_->has_exclusive_lock(first_));
  EXPECT_TRUE(table_->record_close(kOwnerId));
  EXPECT_FALSE(table_->has_lock(kOwnerId));
  EXPECT_FALSE(table_->has_exclusive_lock(kOwnerId));
  EXPECT_TRUE(request.has_overlapping_release());
  EXPECT_EQ(table_->cancel_requests(kOwnerId, second_, [](pid_t) { return true; }).size(), 1);
  EXPECT_TRUE(request.is_cancelled());
}

TEST_F(PosixLockTableTest, OnlyALockOfADescriptionExemptsItsProcessFromDeadlocks) {
  FakeProcessInspector processes;
  processes.posix_locker_ids.insert(kProcessId + 1);
  OpenDescriptionTable descriptions{processes};
  for (const pid_t process_id : {kProcessId, kProcessId + 1}) {
    descriptions.record_request(1, table_, kOwnerId, process_id, process_id);
  }
  acquire_lock(first_, {0, 10});
  EXPECT_TRUE(descriptions.has_shared_lock(kProcessId));
  EXPECT_FALSE(descriptions.has_shared_lock(kProcessId + 1));
  table_->record_unlock(kOwnerId, {});
  EXPECT_FALSE(descriptions.has_shared_lock(kProcessId));
}

}  // namespace
}  // namespace rangefs::posix::test
