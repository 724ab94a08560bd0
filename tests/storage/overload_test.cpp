#include <gmock/gmock.h>

#include "storage/engine/write_queue.h"
#include "storage/store_fixture.h"

namespace rangefs {
namespace {

using testing::ElementsAre;

class OverloadTest : public SteppedStoreTest {
 protected:
  /// Returns false if the write was queued. Its callback adds `index` to `woken_indexes_`.
  bool write_or_queue(uint64_t index) {
    WriteTicket& ticket = tickets_[index];
    // An append, whose offset differs at each attempt.
    const uint64_t offset = store_->get_metadata(file_id_)->size;
    if (store_->write_file(file_id_, offset, record_, nullptr, nullptr, ticket)) return true;
    store_->queue_write(ticket, record_.size(), [this, index] { woken_indexes_.push_back(index); });
    return false;
  }

  const FileId file_id_ = create_file(*store_, "ledger");
  const std::string record_ = std::string(16 << 10, 'r');
  std::map<uint64_t, WriteTicket> tickets_;
  std::vector<uint64_t> woken_indexes_;
};

TEST_F(OverloadTest, QueuedWritesAreAdmittedInOrderAndBeforeNewOnes) {
  constexpr uint64_t kWriteCount = 600;
  std::vector<uint64_t> written_indexes;
  uint64_t next_index = 0;
  uint64_t retry_count = 0;
  const auto start_writes = [&](uint64_t count) {
    for (; count > 0 && next_index < kWriteCount; --count, ++next_index) {
      if (write_or_queue(next_index)) written_indexes.push_back(next_index);
    }
  };
  start_writes(100);
  for (int round = 0; round < 1000 && written_indexes.size() < kWriteCount; ++round) {
    for (const StoreTask task : kStoreTasks) {
      store_->run_task(task);
      // New writes arrive between the wake-up of others and their retry.
      start_writes(5);
    }
    for (const uint64_t index : std::exchange(woken_indexes_, {})) {
      ++retry_count;
      if (write_or_queue(index)) written_indexes.push_back(index);
    }
  }
  EXPECT_EQ(written_indexes.size(), kWriteCount);
  EXPECT_TRUE(std::ranges::is_sorted(written_indexes));
  EXPECT_LT(retry_count, kWriteCount * 5 / 4);
}

TEST_F(OverloadTest, AResendPrecedesTheQueuedWrites) {
  for (uint64_t index = 0; index < 100; ++index) write_or_queue(index);
  tickets_[100] = kRecoveryWriteTicket;
  ASSERT_FALSE(write_or_queue(100));
  store_->run_pending_tasks();
  ASSERT_FALSE(woken_indexes_.empty());
  EXPECT_EQ(woken_indexes_.front(), 100);
}

TEST_F(OverloadTest, WritesThatNeverRetryDoNotBlockTheQueue) {
  for (uint64_t index = 0; index < 100; ++index) write_or_queue(index);
  store_->run_pending_tasks();
  ASSERT_FALSE(woken_indexes_.empty());
  EXPECT_EQ(woken_indexes_.back(), 99);
  EXPECT_TRUE(write_or_queue(100));
}

TEST_F(OverloadTest, AFullDiskWakesQueuedWritesAndRecoveryRecordsPassThem) {
  uint64_t index = 0;
  while (write_or_queue(index)) ++index;
  const LogPosition position = store_->put_row({1}, ClientRow{.owner = "client"});
  commit_log();
  EXPECT_EQ(store_->get_durable_position(), position);
  disk_->set_capacity(0);
  store_->run_pending_tasks();
  EXPECT_THAT(woken_indexes_, ElementsAre(index));
  EXPECT_EQ(get_error(store_->write_file(file_id_, 0, record_)), StoreError::kNoSpace);
}

TEST(CommitWindowTest, ARecoveryRecordWaitsForFewFramesOfWrites) {
  const auto store = unwrap(LogStore::open(std::make_shared<MemoryDisk>(),
                                           {.has_threads = false, .log_bytes = 64 << 20}));
  const FileId file_id = create_file(*store, "ledger");
  const std::string data(256 << 10, 'r');
  while (store->write_file(file_id, 0, data)) {
  }
  bool is_woken = false;
  WriteTicket ticket = kNoWriteTicket;
  store->queue_write(ticket, data.size(), [&] { is_woken = true; });
  const LogPosition position = store->put_row({1}, ClientRow{.owner = "client"});
  for (int count = 0; count < 3; ++count) {
    store->run_task(StoreTask::kWriteLog);
    store->run_task(StoreTask::kSyncLog);
  }
  EXPECT_EQ(store->get_durable_position(), position);
  store->run_task(StoreTask::kCallbacks);
  EXPECT_TRUE(is_woken);
}

TEST(WriteQueueTest, ATicketAdmitsEveryPartOfItsWriteAndNoOther) {
  WriteQueue queue;
  std::array<WriteTicket, 2> tickets{};
  for (WriteTicket& ticket : tickets) queue.queue_write(ticket, 100, [] {});
  EXPECT_TRUE(queue.wake_writers(1));
  for (int part = 0; part < 2; ++part) {
    EXPECT_FALSE(queue.may_write(kNoWriteTicket));
    EXPECT_FALSE(queue.may_write(tickets[1]));
    EXPECT_TRUE(queue.may_write(tickets[0]));
    queue.end_reservation(tickets[0]);
  }
}

TEST(WriteQueueTest, ARetryThatWritesNothingReturnsItsHeadroom) {
  WriteQueue queue;
  std::array<WriteTicket, 2> tickets{};
  int woken_count = 0;
  for (WriteTicket& ticket : tickets) queue.queue_write(ticket, 100, [&] { ++woken_count; });
  for (int round = 0; round < 2; ++round) queue.wake_writers(1);
  ASSERT_EQ(woken_count, 1);
  queue.end_reservation(tickets[0]);
  queue.wake_writers(1);
  EXPECT_EQ(woken_count, 2);
}

}  // namespace
}  // namespace rangefs
