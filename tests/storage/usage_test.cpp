// The exact accounting of blocks.

#include <boost/icl/interval_set.hpp>

#include "storage/format.h"
#include "storage/replica_node.h"

namespace rangefs {
namespace {

constexpr uint64_t kChunkSize = AllocationChunkRow::kBlockCount * kBlockSize;

/// Changes a file at random, and tracks its allocated blocks independently of the store.
class AllocationModel {
 public:
  AllocationModel(FileId file_id, uint64_t seed) : file_id_(file_id), random_(seed) {}

  void change_file(LogStore& store, bool may_allocate) {
    const uint64_t offset = pick_offset();
    const uint64_t end_offset =
        offset + 1 + (random_() % 8 == 0 ? pick_offset() : random_() % 9000);
    const uint64_t choice = random_() % 100;
    if (choice < 80) {
      const std::string data(1 + random_() % 6000, 'x');
      ASSERT_TRUE(store.write_file(file_id_, offset, data));
      add_range(offset, offset + data.size());
    } else if (choice < 84 && may_allocate) {
      ASSERT_TRUE(store.allocate_range(file_id_, {offset, end_offset - offset}));
      add_range(offset, end_offset);
    } else if (choice < 98) {
      ASSERT_TRUE(store.deallocate_range(file_id_, {offset, end_offset - offset}));
      if (offset < size_) remove_range(offset, end_offset < size_ ? end_offset : UINT64_MAX / 2);
    } else {
      size_ = random_() % 4 == 0 ? 0 : offset;
      ASSERT_TRUE(store.update_metadata(file_id_, {.size = size_}));
      remove_range(size_, UINT64_MAX / 2);
    }
  }

  void expect_usage(const LogStore& store) const {
    EXPECT_EQ(store.get_metadata(file_id_)->space_used, blocks_.size() * kBlockSize);
  }

 private:
  using Interval = boost::icl::interval<uint64_t>;

  /// Mostly near the boundary of a chunk, so that rows become bitmaps.
  uint64_t pick_offset() {
    const uint64_t offset = random_() % 4 * kChunkSize + random_() % (600 * kBlockSize);
    return (offset - std::min(offset, 300 * kBlockSize)) & (random_() % 2 == 0 ? ~0xfffULL : ~0ULL);
  }
  void add_range(uint64_t offset, uint64_t end_offset) {
    blocks_ += Interval::right_open(offset / kBlockSize, count_blocks(end_offset));
    size_ = std::max(size_, end_offset);
  }
  void remove_range(uint64_t offset, uint64_t end_offset) {
    blocks_ -= Interval::right_open(count_blocks(offset), end_offset / kBlockSize);
  }

  FileId file_id_;
  std::mt19937_64 random_;
  uint64_t size_ = 0;
  boost::icl::interval_set<uint64_t> blocks_;
};

class UsageTest : public SteppedStoreTest {
 protected:
  [[nodiscard]] uint64_t get_block_count() const {
    return store_->get_metadata(file_id_)->space_used / kBlockSize;
  }

  const FileId file_id_ = create_file(*store_, "ledger");
};

TEST_F(UsageTest, OverwritesOfASparseFileTakeNoSpaceNoRowAndNoRead) {
  ASSERT_TRUE(store_->update_metadata(file_id_, {.size = 50 << 20}));
  for (uint64_t index = 0; index < 100; ++index) {
    ASSERT_TRUE(store_->write_file(file_id_, index * 100 * kBlockSize, "first"));
  }
  store_->run_pending_tasks();
  unwrap(store_->write_checkpoint());
  restart_after_power_loss();
  disk_->evict_cache();
  const LogCursor cursor = store_->get_last_cursor();
  const uint64_t read_count = disk_->get_read_count();
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(store_->write_file(file_id_, 0, "again"));
  EXPECT_EQ(get_block_count(), 100);
  EXPECT_EQ(disk_->get_read_count(), read_count);
  unwrap(visit_mutations(unwrap(store_->read_batch(cursor)).bytes,
                         [](const Operation& operation, LogPosition) {
                           EXPECT_EQ(operation.key.table, MetadataTable::kFiles);
                           return IoResult<>{};
                         }));
}

TEST_F(UsageTest, OnlyASparseFileHasRows) {
  const auto count_rows = [&] { return store_->list_rows<AllocationChunkRow>().size(); };
  ASSERT_TRUE(store_->write_file(file_id_, 0, "a"));
  EXPECT_EQ(count_rows(), 0);
  ASSERT_TRUE(store_->write_file(file_id_, 2 * kBlockSize, "c"));
  EXPECT_EQ(count_rows(), 1);
  ASSERT_TRUE(store_->write_file(file_id_, kBlockSize, "b"));
  EXPECT_EQ(count_rows(), 0);
  ASSERT_TRUE(store_->allocate_range(file_id_, {kChunkSize + 1, 1000 * kChunkSize}));
  EXPECT_EQ(get_block_count(), 3 + 1000 * AllocationChunkRow::kBlockCount + 1);
  EXPECT_EQ(count_rows(), 3);
  ASSERT_TRUE(store_->remove_entry(kRootFileId, "ledger"));
  store_->delete_orphan(file_id_);
  EXPECT_TRUE(store_->list_rows<SparseFileRow>().empty());
}

TEST_F(UsageTest, RandomChangesAreExactAcrossRestarts) {
  AllocationModel model{file_id_, 1};
  for (int step = 1; step <= 4000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    model.change_file(*store_, true);
    if (step % 20 == 0) store_->run_pending_tasks();
    if (step % 500 == 0) restart_after_power_loss(step);
    model.expect_usage(*store_);
  }
}

TEST(SparseFileTest, ATruncationOfManyRowsIsAtomic) {
  constexpr uint64_t kRowCount = 1000;
  for (int frame_count = 1; frame_count < 8; ++frame_count) {
    SCOPED_TRACE(frame_count);
    StoreOptions options = make_stepped_options();
    options.log_bytes = 64 << 10;
    const auto disk = std::make_shared<MemoryDisk>();
    auto store = unwrap(LogStore::open(disk, options));
    const FileId file_id = create_file(*store, "ledger");
    for (uint64_t index = 0; index < kRowCount; ++index) {
      ASSERT_TRUE(store->allocate_range(file_id, {index * kChunkSize, 1}));
    }
    store->run_pending_tasks();
    unwrap(store->write_checkpoint());
    ASSERT_TRUE(store->update_metadata(file_id, {.size = kChunkSize}));
    for (int index = 0; index < frame_count; ++index) {
      store->run_task(StoreTask::kWriteLog);
      store->run_task(StoreTask::kSyncLog);
    }
    store.reset();
    disk->crash(1);
    store = unwrap(LogStore::open(disk, options));
    EXPECT_EQ(store->get_metadata(file_id)->space_used, kBlockSize);
    EXPECT_EQ(store->list_rows<AllocationChunkRow>().size(), 1);
  }
}

// A promoted store accounts as version 0.4.0 did, until `convert_legacy_records`.
TEST(BlockCountTest, FilesOfAnEarlierFormatBecomeExactUnderWritesAndFailovers) {
  Node primary{1};
  Node standby{2};
  uint64_t epoch = 1;
  const auto promote = [&] {
    unwrap(primary.store->promote(++epoch));
    primary.store->set_replicated_position(UINT64_MAX);
  };
  promote();
  std::vector<AllocationModel> models;
  models.reserve(6);
  for (uint64_t seed = 0; seed < 6; ++seed) {
    models.emplace_back(create_file(*primary.store, std::to_string(seed)), seed);
  }
  for (int step = 0; step < 1800; ++step) {
    models[step % models.size()].change_file(*primary.store, false);
    primary.store->run_pending_tasks();
  }
  EXPECT_EQ(primary.store->get_uncounted_file_count(), models.size());
  EXPECT_TRUE(primary.store->list_rows<SparseFileRow>().empty());
  EXPECT_TRUE(primary.store->list_rows<UncountedFilesRow>().empty());
  copy_snapshot(primary, standby);

  primary.store->convert_legacy_records();
  int step = 0;
  for (; primary.store->get_uncounted_file_count() > 0; ++step) {
    models[step % models.size()].change_file(*primary.store, false);
    for (const StoreTask task : kStoreTasks) primary.store->run_task(task);
    copy_batches(primary, standby);
    if (step != 100) continue;
    std::swap(primary, standby);
    promote();
    primary.store->convert_legacy_records();
    copy_snapshot(primary, standby);
  }
  EXPECT_GT(step, 100);
  for (step = 0; step < 600; ++step) {
    models[step % models.size()].expect_usage(*primary.store);
    models[step % models.size()].change_file(*primary.store, true);
    catch_up(primary, standby);
  }
  for (const AllocationModel& model : models) model.expect_usage(*standby.store);
}

}  // namespace
}  // namespace rangefs
