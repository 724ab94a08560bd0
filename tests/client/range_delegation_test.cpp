#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRecordCount = 16;

/// Works on `file` until its locks are local and its credit is full.
void lock_until_local(const File& file, uint64_t record_index = 0,
                      LockType type = LockType::kExclusive) {
  int local_count = 0;
  ASSERT_TRUE(wait_until([&] {
    for (int index = 0; index < 8; ++index) {
      const Grantor grantor = get_value(file.lock({get_record(record_index), type}));
      get_value(file.unlock(get_record(record_index)));
      local_count = grantor == Grantor::kLocal ? local_count + 1 : 0;
    }
    return local_count >= 64;
  }));
}

/// `desktop_` has handed `ledger_` over, because `visited_` is open in another client.
class RangeDelegationTest : public ClientFixture {
 protected:
  explicit RangeDelegationTest(ServerProcessOptions options = {})
      : ClientFixture(std::move(options)) {
    get_value(write_text(ledger_, 0, std::string(kRecordCount * kRecordSize, '.')));
    visited_ = open_and_recall();
  }

  static std::string read_record(const File& file, uint64_t index) {
    return read_text(file, index * kRecordSize, kRecordSize).substr(0, 4);
  }
  /// Whether the desktop reads the record without a READ, and gets `expected`.
  bool is_cached(uint64_t index, std::string_view expected) {
    const uint64_t previous_count = desktop_.get_statistics().cached_read_count;
    EXPECT_EQ(read_record(ledger_, index), expected);
    return desktop_.get_statistics().cached_read_count > previous_count;
  }

  Client& desktop_ = connect_client();
  File ledger_ = open_file(desktop_);
  File visited_;
};

TEST_F(RangeDelegationTest, ABusyClientLocksASharedFileWithoutMessages) {
  lock_until_local(ledger_);
  EXPECT_FALSE(ledger_.is_delegated());
  const uint64_t message_count = desktop_.get_statistics().lock_message_count;
  for (uint64_t index = 0; index < 1000; ++index) {
    ASSERT_EQ(get_value(ledger_.lock({get_record(index)})), Grantor::kLocal);
    get_value(ledger_.unlock(get_record(index)));
  }
  EXPECT_EQ(desktop_.get_statistics().lock_message_count, message_count);
}

TEST_F(RangeDelegationTest, AReusedOwnerIdNamesItsNewProcess) {
  get_value(visited_.lock({get_record(5), LockType::kShared}));
  lock_until_local(ledger_);
  const LockOwner owner{.id = 7, .process_id = 100};
  const uint64_t lock_count = desktop_.get_statistics().lock_message_count;
  PendingResult<Grantor> grantor;
  ledger_.lock_async({get_record(5), LockType::kExclusive, owner}, grantor.make_callback());
  ASSERT_TRUE(
      wait_until([&] { return desktop_.get_statistics().lock_message_count > lock_count; }));
  get_value(visited_.unlock(get_record(5)));
  ASSERT_EQ(get_value(grantor.wait_for_result()), Grantor::kServer);
  get_value(ledger_.unlock(get_record(5), owner));
  get_value(ledger_.unlock_all(owner));
  get_value(ledger_.lock({get_record(0), LockType::kExclusive, {owner.id, 200}}));
  EXPECT_EQ(get_value(ledger_.test_lock({get_record(0)})).value().process_id, 200);
}

TEST_F(RangeDelegationTest, AVisitorRecallsOnlyItsRecord) {
  lock_until_local(ledger_);
  ASSERT_EQ(get_value(ledger_.lock({get_record(3)})), Grantor::kLocal);
  EXPECT_EQ(get_error_code(visited_.lock(make_try_lock(get_record(3)))), ErrorCode::kWouldBlock);
  get_value(visited_.lock(make_try_lock(get_record(5))));

  EXPECT_EQ(get_value(ledger_.lock({get_record(4)})), Grantor::kLocal);
  EXPECT_EQ(get_error_code(ledger_.lock(make_try_lock(get_record(5)))), ErrorCode::kWouldBlock);
  get_value(ledger_.unlock(get_record(3)));
  EXPECT_TRUE(visited_.lock(make_try_lock(get_record(3))));
}

TEST_F(RangeDelegationTest, AProbeReportsAllOfALocalLock) {
  lock_until_local(ledger_);
  const Range held{kRecordSize + 10, 3 * kRecordSize};
  ASSERT_EQ(get_value(ledger_.lock({held})), Grantor::kLocal);
  const auto conflict = get_value(visited_.test_lock({get_record(2)}));
  ASSERT_TRUE(conflict);
  EXPECT_EQ(conflict->range.offset, held.offset);
  EXPECT_EQ(conflict->range.length, held.length);
}

TEST_F(RangeDelegationTest, ALockThatSpansAHoleIsReleasedEverywhere) {
  get_value(visited_.lock({get_record(2), LockType::kShared}));
  lock_until_local(ledger_);
  const Range spanning{kRecordSize, 3 * kRecordSize};
  EXPECT_EQ(get_value(ledger_.lock({spanning, LockType::kShared})), Grantor::kServer);
  EXPECT_FALSE(visited_.lock(make_try_lock(get_record(3))));
  get_value(ledger_.unlock(spanning));
  EXPECT_TRUE(visited_.lock(make_try_lock(spanning)));
}

TEST_F(RangeDelegationTest, ALocalWaiterContinuesAtTheServerAfterARecall) {
  lock_until_local(ledger_);
  ASSERT_EQ(get_value(ledger_.lock({get_record(1), LockType::kExclusive, {1}})), Grantor::kLocal);
  PendingResult<Grantor> waiter;
  ledger_.lock_async({get_record(1), LockType::kExclusive, {2}}, waiter.make_callback());
  EXPECT_FALSE(visited_.lock(make_try_lock(get_record(1))));
  EXPECT_FALSE(waiter.is_ready());
  get_value(ledger_.unlock(get_record(1), {1}));
  EXPECT_TRUE(waiter.wait_for_result());
  EXPECT_FALSE(visited_.lock(make_try_lock(get_record(1))));
}

TEST_F(RangeDelegationTest, AnUnlockedWriteAndATruncationReachTheCache) {
  lock_until_local(ledger_);
  for (uint64_t index = 0; index < kRecordCount; ++index) read_record(ledger_, index);
  get_value(write_text(visited_, 2 * kRecordSize, "new!"));
  EXPECT_FALSE(is_cached(2, "new!"));
  EXPECT_TRUE(is_cached(3, "...."));

  get_value(visited_.set_size(8 * kRecordSize));
  lock_until_local(ledger_, 9);
  EXPECT_EQ(read_record(ledger_, 9), "");
  EXPECT_EQ(read_record(ledger_, 2), "new!");
}

TEST_F(RangeDelegationTest, TheCacheSurvivesARestartOfAnUnchangedFile) {
  lock_until_local(ledger_);
  read_record(ledger_, 7);
  server_.restart();
  ASSERT_TRUE(wait_until([&] { return desktop_.get_statistics().recovery_count == 1; }));
  lock_until_local(ledger_);
  EXPECT_TRUE(is_cached(7, "...."));
}

TEST_F(RangeDelegationTest, LocalLocksAreReclaimedAfterARestart) {
  lock_until_local(ledger_);
  ASSERT_EQ(get_value(ledger_.lock({get_record(6)})), Grantor::kLocal);
  server_.restart();
  get_value(visited_.lock({get_record(7)}));
  EXPECT_EQ(get_error_code(visited_.lock(make_try_lock(get_record(6)))), ErrorCode::kWouldBlock);
  EXPECT_FALSE(ledger_.is_lost());
}

TEST_F(RangeDelegationTest, TheWholeFileReturnsWhenTheVisitorLeaves) {
  lock_until_local(ledger_);
  get_value(ledger_.lock({get_record(6)}));
  get_value(visited_.close());
  ASSERT_TRUE(wait_until([&] {
    get_value(ledger_.lock({get_record(0)}));
    get_value(ledger_.unlock(get_record(0)));
    return ledger_.is_delegated();
  }));
  EXPECT_FALSE(open_undelegated().lock(make_try_lock(get_record(6))));
}

TEST_F(RangeDelegationTest, IdleRangesAreReturnedWithTheirLocks) {
  lock_until_local(ledger_);
  ASSERT_EQ(get_value(ledger_.lock({get_record(6)})), Grantor::kLocal);
  ASSERT_TRUE(wait_until([&] { return desktop_.get_statistics().transferred_lock_count == 1; }));
  EXPECT_FALSE(visited_.lock(make_try_lock(get_record(6))));
  EXPECT_EQ(desktop_.get_statistics().range_recall_count, 0);
}

TEST_F(RangeDelegationTest, ABusyVisitorEndsTheRecalls) {
  lock_until_local(ledger_);
  for (uint64_t index = 0; index < 500; ++index) {
    get_value(visited_.lock({get_record(index)}));
    get_value(visited_.unlock(get_record(index)));
  }
  EXPECT_LT(desktop_.get_statistics().range_recall_count, 10);
}

TEST_F(RangeDelegationTest, ReadersShareRangesUntilAWriterLocks) {
  std::vector<File> readers;
  for (int index = 0; index < 3; ++index) {
    readers.push_back(get_value(connect_client().open("ledger", {.access = Access::kRead})));
    lock_until_local(readers.back(), 1, LockType::kShared);
  }
  for (const File& reader : readers) {
    lock_until_local(reader, 1, LockType::kShared);
    EXPECT_EQ(read_record(reader, 1), "....");
  }
  ASSERT_EQ(get_value(readers[1].lock({get_record(1), LockType::kShared})), Grantor::kLocal);
  EXPECT_FALSE(visited_.lock(make_try_lock(get_record(1))));
  get_value(readers[1].unlock(get_record(1)));
  get_value(visited_.lock({get_record(1)}));
  get_value(write_text(visited_, kRecordSize, "new!"));
  for (const File& reader : readers) {
    EXPECT_FALSE(reader.lock(make_try_lock(get_record(1), LockType::kShared)));
    EXPECT_EQ(read_record(reader, 1), "new!");
  }
}

TEST_F(RangeDelegationTest, AViewerCostsTheOwnerNoMessage) {
  const File owned = open_file(desktop_, "owned");
  get_value(write_text(owned, 0, "text"));
  const File viewed = get_value(connect_client().open("owned", {.access = Access::kRead}));
  EXPECT_EQ(read_text(viewed, 0, 4), "text");
  get_value(write_text(owned, 0, "more", Stability::kUnstable));
  for (int index = 0; index < 20; ++index) EXPECT_EQ(read_text(viewed, 0, 4), "more");
  EXPECT_TRUE(owned.is_delegated());

  get_value(owned.lock({get_record(0)}));
  EXPECT_FALSE(viewed.lock(make_try_lock(get_record(0), LockType::kShared)));
}

TEST_F(RangeDelegationTest, ThousandsOfConcurrentRecallsLoseNoLocalLock) {
  constexpr uint64_t kLockCount = 1000;
  lock_until_local(ledger_);
  for (uint64_t index = 0; index < kLockCount; ++index) {
    get_value(ledger_.lock({get_record(4 * index), LockType::kExclusive, {index + 1}}));
  }
  std::vector<PendingResult<Grantor>> results(2 * kLockCount);
  for (uint64_t index = 0; index < results.size(); ++index) {
    visited_.lock_async(make_try_lock(get_record(2 * index), LockType::kExclusive, index + 1),
                        results[index].make_callback());
  }
  for (uint64_t index = 0; index < results.size(); ++index) {
    ASSERT_EQ(results[index].wait_for_result().has_value(), index % 2 == 1) << "index=" << index;
  }
}

// Scheduling that is cubic in the length of the queue takes minutes here.
TEST_F(RangeDelegationTest, ThousandsOfUnlocksCanWaitForAReturn) {
  constexpr uint64_t kLockCount = 10'000;
  lock_until_local(ledger_);
  for (uint64_t index = 0; index < kLockCount; ++index) {
    get_value(ledger_.lock({get_record(2 * index)}));
  }
  server_.pause();
  static_cast<void>(desktop_.prepare_for_suspend(1ms));
  std::vector<PendingResult<void>> results(kLockCount);
  for (uint64_t index = 0; index < kLockCount; ++index) {
    ledger_.unlock_async(get_record(2 * index), {}, results[index].make_callback());
  }
  server_.resume();
  for (PendingResult<void>& result : results) get_value(result.wait_for_result());
  EXPECT_TRUE(visited_.lock(make_try_lock({})));
}

TEST_F(RangeDelegationTest, LocksAtTheHighestOffsetsAreRecalledAndSurviveAFailedWrite) {
  std::array<std::byte, 10> buffer{};
  for (const uint64_t offset : {uint64_t{INT64_MAX} - 5, UINT64_MAX - 4096, UINT64_MAX - 11}) {
    const Range range{offset, buffer.size()};
    lock_until_local(ledger_);
    EXPECT_EQ(get_value(ledger_.lock_and_read({range}, buffer)).byte_count, 0);
    EXPECT_EQ(get_value(visited_.test_lock({{offset + 9}})).value().range.offset, offset);
    EXPECT_EQ(get_result_errno(ledger_.write_and_unlock(range, buffer)), EFBIG);
    EXPECT_FALSE(visited_.lock(make_try_lock(range)));
    get_value(ledger_.unlock(range));
  }
  EXPECT_TRUE(visited_.lock(make_try_lock({})));
}

class DisabledRangesTest : public RangeDelegationTest {
 protected:
  DisabledRangesTest() : RangeDelegationTest({.extra_arguments = {"--no-range-delegations"}}) {}
};

TEST_F(DisabledRangesTest, TheServerGrantsEveryLockOfASharedFile) {
  for (int index = 0; index < 500; ++index) {
    ASSERT_EQ(get_value(ledger_.lock({get_record(0)})), Grantor::kServer);
    get_value(ledger_.unlock(get_record(0)));
  }
}

class LockLimitTest : public ClientFixture {
 protected:
  static constexpr uint64_t kLimit = 100;
  LockLimitTest() : ClientFixture({.extra_arguments = {"--max-locks-per-client", "100"}}) {}
};

TEST_F(LockLimitTest, ALocalLockPastTheLimitIsRefusedAndTheOthersSurviveARecall) {
  Client& holder = connect_client();
  const std::array files{open_file(holder, "first"), open_file(holder, "second")};
  uint64_t granted_count = 0;
  for (uint64_t index = 0; index < 10 * kLimit; ++index) {
    const Result<Grantor> result = files.at(index % 2).lock({get_record(2 * index)});
    granted_count += result ? 1 : 0;
    ASSERT_EQ(get_result_errno(result), index < kLimit ? 0 : ENOSPC);
  }
  EXPECT_FALSE(open_undelegated("first").lock(make_try_lock(get_record(0))));
  EXPECT_FALSE(open_undelegated("second").lock(make_try_lock(get_record(2))));
  EXPECT_EQ(holder.get_statistics().lost_lock_count, 0);
  get_value(files[0].unlock(get_record(0)));
  EXPECT_TRUE(files[1].lock({get_record(4 * granted_count)}));
}

TEST_F(LockLimitTest, QueuedLocksPastTheLimitAreRefusedAndTheOthersSurviveARecall) {
  Client& holder = connect_client();
  const File blocker = open_file(holder);
  const File file = open_file(holder);
  ASSERT_EQ(get_value(blocker.lock({})), Grantor::kLocal);
  std::atomic<uint64_t> granted_count = 0;
  std::atomic<uint64_t> refused_count = 0;
  for (uint64_t index = 0; index < 5 * kLimit; ++index) {
    file.lock_async({get_record(2 * index)}, [&](const Result<Grantor>& result) {
      ++(result ? granted_count : refused_count);
    });
  }
  get_value(blocker.unlock({}));
  ASSERT_TRUE(wait_until([&] { return granted_count + refused_count == 5 * kLimit; }));
  EXPECT_EQ(granted_count, kLimit);
  EXPECT_FALSE(open_undelegated().lock(make_try_lock({})));
  EXPECT_EQ(holder.get_statistics().lost_lock_count, 0);
}

TEST_F(LockLimitTest, UnlocksCannotSplitALockWithoutBound) {
  const File file = open_file(connect_client());
  get_value(file.lock({}));
  uint64_t index = 0;
  while (index < 10 * kLimit && file.unlock(get_record(2 * index + 1))) ++index;
  EXPECT_EQ(index, 2 * kLimit - 1);
  EXPECT_FALSE(open_undelegated().lock(make_try_lock(get_record(0))));
  EXPECT_FALSE(file.is_lost());
}

}  // namespace
}  // namespace rangefs::client
