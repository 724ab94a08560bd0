#include "storage/block_workload.h"

namespace rangefs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(RandomBlockTest, FilesSnapshotsAndViewsSurviveLaterChangesAndPowerLoss) {
  for (uint64_t seed = 1; seed <= get_seed_count(12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    const auto disk = std::make_shared<MemoryDisk>();
    StoreOptions options = make_stepped_options(seed);
    options.on_failure = [](const IoError&) {};
    auto store = unwrap(LogStore::open(disk, options));
    StoreModel model;
    for (int round = 0; round < 5 && !HasFailure(); ++round) {
      const ModelFiles old_files = model.files;
      auto view = unwrap(store->open_view());
      workload.run_mutations(*store, model, workload.draw(120));
      for (const auto& [file_id, file] : model.files) {
        const auto old_file = old_files.find(file_id);
        if (old_file == old_files.end()) continue;
        expect_changed_ranges(
            store->list_changed_ranges(file_id, old_file->second.change, 1 + workload.draw(50))
                .value(),
            old_file->second, file);
      }
      model.expect_store(*store);
      StoreModel::expect_view(*view, old_files);
      if (workload.draw(2) == 0) view.reset();

      // A power loss while the last mutations are applied and checkpointed.
      workload.run_mutations(*store, model, workload.draw(40));
      while (store->get_durable_position() < store->get_last_position()) {
        workload.run_random_tasks(*store);
      }
      disk->fail_after_operations(workload.draw(12));
      static_cast<void>(store->write_checkpoint());
      view.reset();
      store.reset();
      disk->crash(workload.draw(1'000'000));
      store = unwrap(LogStore::open(disk, options));
      for (const auto& [file_id, old_file] : old_files) {
        if (!model.files.contains(file_id)) continue;
        expect_changed_ranges(
            store->list_changed_ranges(file_id, old_file.change, SIZE_MAX).value(), old_file,
            model.files[file_id]);
      }
      model.expect_store(*store);
    }
    for (const auto& [name, files] : model.snapshots) store->delete_named_snapshot(name).value();
    for (const auto& [file_id, file] : model.files) {
      store->remove_entry(kRootFileId, store->list_paths(file_id).at(0).substr(1)).value();
      store->delete_orphan(file_id);
    }
    store->run_pending_tasks();
    EXPECT_EQ(store->get_statistics().pool_used_bytes, 0);
  }
}

class BlockStoreTest : public SteppedStoreTest {
 protected:
  void write_blocks(uint64_t first_index, uint64_t count, char fill) {
    for (uint64_t index = first_index; index < first_index + count; ++index) {
      store_->write_file(file_id_, index * kBlockSize, std::string(kBlockSize, fill)).value();
      if (index % 8 == 0) store_->run_pending_tasks();
    }
    store_->run_pending_tasks();
  }
  uint64_t get_change() { return store_->get_metadata(file_id_)->change; }
  uint64_t count_used_blocks() { return store_->get_statistics().pool_used_bytes / kBlockSize; }

  FileId file_id_ = create_file(*store_, "ledger");
};

TEST_F(BlockStoreTest, ListsExactlyTheChangedBlocksAcrossARestart) {
  write_blocks(0, 400, 'a');
  const uint64_t change = get_change();
  EXPECT_THAT(*store_->list_changed_ranges(file_id_, change, 10), IsEmpty());
  write_blocks(7, 2, 'b');
  store_->write_file(file_id_, 300 * kBlockSize + 5, "c").value();
  const std::vector<DataExtent> expected = {{7 * kBlockSize, 2 * kBlockSize},
                                            {300 * kBlockSize, kBlockSize}};
  EXPECT_EQ(*store_->list_changed_ranges(file_id_, change, 10), expected);
  unwrap(store_->write_checkpoint());
  restart_after_power_loss();
  EXPECT_EQ(*store_->list_changed_ranges(file_id_, change, 10), expected);
  EXPECT_EQ(unwrap(unwrap(store_->open_view())->list_changed_ranges(file_id_, change)), expected);
}

TEST_F(BlockStoreTest, ListsALongChangeWithoutVisitingEachBlock) {
  write_blocks(0, 400, 'a');
  const uint64_t change = get_change();
  write_blocks(0, 100, 'b');
  write_blocks(399, 1, 'b');
  unwrap(store_->write_checkpoint());
  restart_after_power_loss();
  const auto ranges = *store_->list_changed_ranges(file_id_, change, 2);
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_GT(ranges[0].length, 100 * kBlockSize);
  EXPECT_LE(ranges[0].length, 200 * kBlockSize);
  EXPECT_EQ(ranges[1], (DataExtent{399 * kBlockSize, kBlockSize}));
}

TEST_F(BlockStoreTest, AChangeAttributeThatACrashUndidCoversTheWholeFile) {
  write_blocks(0, 4, 'a');
  store_->write_file(file_id_, 0, "lost").value();
  const uint64_t lost_change = get_change();
  restart_after_power_loss();
  write_blocks(3, 1, 'b');
  EXPECT_THAT(*store_->list_changed_ranges(file_id_, lost_change, 10),
              ElementsAre(DataExtent{0, 4 * kBlockSize}));
}

TEST_F(BlockStoreTest, FindsTheSameHolesBeforeAndAfterADeallocationIsApplied) {
  write_blocks(0, 100, 'a');
  const uint64_t used_count = count_used_blocks();
  store_->deallocate_range(file_id_, {10 * kBlockSize - 1, 50 * kBlockSize + 2}).value();
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(*store_->find_data_range(file_id_, 5), (DataExtent{5, 10 * kBlockSize - 5}));
    EXPECT_EQ(*store_->find_data_range(file_id_, 10 * kBlockSize),
              (DataExtent{60 * kBlockSize, 40 * kBlockSize}));
    EXPECT_EQ(read_range(*store_, file_id_, 60 * kBlockSize - 1, 3), std::string("\0\0a", 3));
    store_->run_pending_tasks();
  }
  // The tree keeps the old versions of the two partly zeroed blocks until its next change.
  EXPECT_EQ(count_used_blocks(), used_count - 50 + 2);
}

TEST_F(BlockStoreTest, ASnapshotTakesSpaceOnlyForLaterChangesUntilItIsDeleted) {
  write_blocks(0, 99, 'a');
  const uint64_t used_count = count_used_blocks();
  store_->create_named_snapshot("close").value();
  EXPECT_EQ(get_error(store_->create_named_snapshot("close")), StoreError::kExists);
  EXPECT_EQ(get_error(store_->create_named_snapshot("")), StoreError::kInvalid);
  store_->run_pending_tasks();
  EXPECT_EQ(count_used_blocks(), used_count);
  write_blocks(98, 1, 'b');
  write_blocks(98, 1, 'c');
  EXPECT_EQ(count_used_blocks(), used_count + 1);

  store_->update_metadata(file_id_, {.size = 0}).value();
  auto view = unwrap(store_->open_view("close"));
  store_->delete_named_snapshot("close").value();
  store_->run_pending_tasks();
  EXPECT_EQ(get_error_kind(store_->open_view("close")), IoErrorKind::kInvalid);
  std::string data(1, '?');
  unwrap(view->read_file_blocking(file_id_, 98 * kBlockSize, data));
  EXPECT_EQ(data, "a");
  view.reset();
  store_->run_pending_tasks();
  EXPECT_EQ(count_used_blocks(), 0);
}

TEST_F(BlockStoreTest, ASnapshotKeepsNamesAndAttributesButNoClientRecords) {
  const FileId link_id =
      store_->create_file(kRootFileId, "link", {FileType::kSymlink, {}, "ledger"})
          ->metadata.file_id;
  store_->put_row({1}, ClientRow{.owner = "client"});
  store_->create_named_snapshot("close").value();
  store_->update_metadata(file_id_, {.mode = 0400}).value();
  store_->rename_entry(kRootFileId, "ledger", kRootFileId, "link").value();
  unwrap(store_->write_checkpoint());
  restart_after_power_loss();

  const auto view = unwrap(store_->open_view("close"));
  EXPECT_EQ(view->get_metadata(file_id_)->mode, 0700);
  EXPECT_EQ(view->read_symlink(link_id), "ledger");
  EXPECT_EQ(view->get_store_id(), store_->get_store_id());
  const auto entries = view->list_directory(kRootFileId, 0, 10).value();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].name, "ledger");
  EXPECT_EQ(view->list_directory(kRootFileId, entries[0].cookie, 10)->at(0).file_id, link_id);
  unwrap(view->visit_rows([](const MetadataKey& key, std::string_view) {
    EXPECT_NE(key.table, ClientRow::kTable);
    return IoResult<>{};
  }));
}

TEST_F(BlockStoreTest, ATruncationOfALargeFileIsAppliedWithoutReadingItsIndex) {
  write_blocks(0, 1000, 'a');
  write_blocks(100'000, 100, 'a');
  store_->update_metadata(file_id_, {.size = 0}).value();
  commit_log();
  disk_->inject_failure(DiskOperation::kReadData, IoErrorKind::kIo);
  ASSERT_TRUE(store_->run_task(StoreTask::kApply));
  disk_->clear_failures();
  unwrap(store_->write_checkpoint());
  restart_after_power_loss();
  store_->run_pending_tasks();
  EXPECT_EQ(count_used_blocks(), 0);
}

TEST_F(BlockStoreTest, OverwritesReuseSpaceAndDeletionsReturnIt) {
  constexpr uint64_t kBlockCount = 6000;
  const uint64_t slack_bytes = 32 * options_.write_buffer_bytes;
  write_blocks(0, kBlockCount, 'a');
  std::mt19937_64 random{1};
  for (uint64_t count = 0; count < kBlockCount; ++count) {
    write_blocks(random() % kBlockCount, 1, 'b');
  }
  EXPECT_LT(disk_->get_pool_bytes(), kBlockCount * kBlockSize + 2 * slack_bytes);
  store_->update_metadata(file_id_, {.size = 0}).value();
  store_->run_pending_tasks();
  unwrap(store_->write_checkpoint());
  store_->run_pending_tasks();
  EXPECT_LE(disk_->get_pool_bytes(), 2 * slack_bytes);
  restart_after_power_loss();
  write_blocks(0, kBlockCount, 'c');
  EXPECT_TRUE(read_all(*store_, file_id_) == std::string(kBlockCount * kBlockSize, 'c'));
  EXPECT_THAT(unwrap(store_->check_allocation()), IsEmpty());
}

TEST_F(BlockStoreTest, ScatteredUpdatesOfFewFilesShareTheirIndexNodes) {
  constexpr uint64_t kUpdateCount = 2000;
  options_.recent_entry_budget = StoreOptions{}.recent_entry_budget;
  commit_log();
  restart_after_power_loss();
  std::mt19937_64 random{1};
  for (uint64_t count = 0; count < kUpdateCount; ++count) write_blocks(random() % 12'800, 1, 'a');
  EXPECT_LT(disk_->get_read_count(), kUpdateCount / 3);
  EXPECT_THAT(unwrap(store_->check_allocation()), IsEmpty());
}

TEST_F(BlockStoreTest, ColdBlocksAndNodesAreRequestedBeforeTheirWritesAreApplied) {
  write_blocks(0, 1000, 'a');
  std::string expected(1000 * kBlockSize, 'a');
  std::mt19937_64 random{1};
  const auto write_cold_records = [&](size_t size) {
    disk_->evict_cache();
    for (int count = 0; count < 10; ++count) {
      const uint64_t offset = random() % 1000 * size;
      store_->write_file(file_id_, offset, std::string(size, 'b')).value();
      expected.replace(offset, size, size, 'b');
    }
    store_->run_pending_tasks();
  };
  // The first cold read turns the prefetch on.
  write_cold_records(4000);
  const uint64_t cold_read_count = disk_->get_cold_read_count();
  for (int round = 0; round < 20; ++round) write_cold_records(round < 10 ? 4000 : kBlockSize);
  EXPECT_EQ(disk_->get_cold_read_count(), cold_read_count);
  std::string data(expected.size(), '?');
  unwrap(store_->read_file_blocking(file_id_, 0, data));
  EXPECT_TRUE(data == expected);
}

}  // namespace
}  // namespace rangefs
