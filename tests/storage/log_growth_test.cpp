#include "storage/random_workload.h"
#include "support/files.h"

namespace rangefs {
namespace {

constexpr uint64_t kInitialSize = 1 << 20;

class LogGrowthTest : public SteppedStoreTest {
 protected:
  LogGrowthTest() {
    options_.max_log_bytes = 4 * kInitialSize;
    restart_after_power_loss();
    file_id_ = create_file(*store_, "ledger");
  }

  /// Creates files until the store has `file_count`, the root included.
  void create_files(uint64_t file_count) {
    for (uint64_t index = store_->get_space_usage().file_count; index < file_count; ++index) {
      create_file(*store_, std::to_string(index));
    }
  }

  /// Logs about `byte_count` bytes, in frames of 32 KiB.
  void write_records(uint64_t byte_count) {
    for (uint64_t size = 0; size < byte_count; size += 32 << 10) {
      ASSERT_TRUE(store_->write_file(file_id_, size, std::string(30'000, 'r')));
      store_->run_pending_tasks();
    }
  }

  uint64_t get_log_size() { return store_->get_statistics().log_capacity_bytes; }

  FileId file_id_ = 0;
};

TEST_F(LogGrowthTest, DoublesWithTheFileCountUpToTheLimit) {
  for (const auto& [file_count, expected_factor] : {std::pair{128, 1}, {129, 2}, {2000, 4}}) {
    create_files(file_count);
    store_->run_pending_tasks();
    EXPECT_EQ(get_log_size(), expected_factor * kInitialSize);
    restart_after_power_loss();
    EXPECT_EQ(get_log_size(), expected_factor * kInitialSize);
  }
}

TEST_F(LogGrowthTest, RecoversAWriteFromDuringTheGrowthWithEitherSize) {
  for (const bool completes_growth : {false, true}) {
    SCOPED_TRACE(fmt::format("completes_growth={}", completes_growth));
    // In the second pass, a frame has different locations for the two sizes.
    if (!completes_growth) write_records(kInitialSize);
    create_files(129);
    while (store_->run_task(StoreTask::kCheckpoint)) {
    }
    commit_log();
    while (store_->run_task(StoreTask::kApply)) {
    }
    const std::string record(100, completes_growth ? 'a' : 'b');
    ASSERT_TRUE(store_->write_file(file_id_, 0, record));
    commit_log();
    if (completes_growth) store_->run_task(StoreTask::kCheckpoint);

    restart_after_power_loss();
    EXPECT_EQ(get_log_size(), (completes_growth ? 2 : 1) * kInitialSize);
    EXPECT_EQ(read_range(*store_, file_id_, 0, record.size()), record);
  }
}

TEST_F(LogGrowthTest, AReaderOfTheLogContinuesAcrossTwoGrowths) {
  write_records(3 * kInitialSize);
  LogCursor cursor = store_->get_last_cursor();
  for (const uint64_t file_count : {129, 257, 0}) {
    write_records(kInitialSize / 16);
    create_files(file_count);
    store_->run_pending_tasks();
  }
  ASSERT_EQ(get_log_size(), 4 * kInitialSize);
  int batch_count = 0;
  for (; cursor != store_->get_last_cursor(); ++batch_count) {
    cursor = unwrap(store_->read_batch(cursor)).last;
  }
  EXPECT_GT(batch_count, 1);
}

TEST_F(LogGrowthTest, WaitsForAmpleDiskSpace) {
  disk_->set_capacity(4 * kInitialSize);
  create_files(129);
  store_->run_pending_tasks();
  EXPECT_EQ(get_log_size(), kInitialSize);
  disk_->set_capacity(5 * kInitialSize);
  store_->run_pending_tasks();
  EXPECT_EQ(get_log_size(), 2 * kInitialSize);
}

TEST_F(LogGrowthTest, AFailedAllocationLeavesTheStoreWorking) {
  disk_->inject_failure(DiskOperation::kResizeLog, IoErrorKind::kNoSpace);
  create_files(129);
  write_records(2 * kInitialSize);
  EXPECT_EQ(get_log_size(), kInitialSize);
  EXPECT_TRUE(failures_.empty());

  const std::string expected = describe_store(*store_);
  restart_after_power_loss();
  store_->run_pending_tasks();
  EXPECT_EQ(get_log_size(), 2 * kInitialSize);
  EXPECT_EQ(describe_store(*store_), expected);
}

TEST_F(LogGrowthTest, KeepsTheOldSizeUntilARetriedCheckpointSucceeds) {
  write_records(kInitialSize);
  create_files(129);
  for (const bool retry_succeeds : {false, true}) {
    SCOPED_TRACE(fmt::format("retry_succeeds={}", retry_succeeds));
    disk_->inject_failure(DiskOperation::kCommitMetadata, IoErrorKind::kNoSpace);
    store_->run_pending_tasks();
    ASSERT_TRUE(store_->get_statistics().is_out_of_space);
    EXPECT_EQ(get_log_size(), kInitialSize);
    // This frame follows the pending checkpoint, so only the log holds it.
    store_->put_row({1}, ClientRow{.owner = fmt::format("client-{}", retry_succeeds)});
    commit_log();
    disk_->clear_failures();
    if (retry_succeeds) store_->run_task(StoreTask::kCheckpoint);

    restart_after_power_loss();
    EXPECT_EQ(get_log_size(), (retry_succeeds ? 2 : 1) * kInitialSize);
    EXPECT_EQ(store_->list_rows<ClientRow>().at(0).row.owner,
              fmt::format("client-{}", retry_succeeds));
  }
  EXPECT_TRUE(failures_.empty());
}

TEST(DirectoryLogGrowthTest, GrowsUnderLoadAndKeepsTheData) {
  const TemporaryDirectory directory;
  const StoreOptions options{.log_bytes = kInitialSize,
                             .max_log_bytes = 8 * kInitialSize,
                             .write_buffer_bytes = kInitialSize / 4};
  auto store = unwrap(LogStore::open(directory.get_path("store"), options));
  for (int index = 0; index < 600; ++index) create_file(*store, std::to_string(index));
  RandomWorkload workload{1};
  while (store->get_statistics().log_capacity_bytes < options.max_log_bytes) {
    for (int count = 0; count < 100; ++count) workload.mutate(*store);
    wait_until_durable(*store);
  }
  const std::string expected = describe_store(*store);
  store.reset();
  store = unwrap(LogStore::open(directory.get_path("store"), options));
  EXPECT_EQ(describe_store(*store), expected);
  EXPECT_EQ(std::filesystem::file_size(directory.get_path("store/log")), options.max_log_bytes);
}

}  // namespace
}  // namespace rangefs
