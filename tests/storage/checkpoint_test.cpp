#include <fstream>

#include "storage/apply/history_format.h"
#include "storage/block_workload.h"
#include "storage/blocks/block_allocator.h"
#include "support/files.h"

namespace rangefs {
namespace {

StoreOptions make_sliced_options(uint64_t seed) {
  StoreOptions options = make_stepped_options(seed);
  options.recent_entry_budget = StoreOptions{}.recent_entry_budget;
  options.compaction_slice_bytes = 512;
  options.on_failure = [](const IoError&) {};
  return options;
}

/// Writes a block that no earlier call has written.
void update_block(LogStore& store, FileId file_id, ModelFile& file, uint64_t index) {
  const std::string data = fmt::format("{:{}}", store.get_last_position(), kBlockSize);
  while (get_error(store.write_file(file_id, index * kBlockSize, data)) ==
         StoreError::kWouldBlock) {
    store.run_pending_tasks();
  }
  file.put_bytes(index * kBlockSize, (index + 1) * kBlockSize, data);
  file.size = std::max(file.size, (index + 1) * kBlockSize);
}

TEST(RandomCompactionTest, ChangesBetweenSlicesSurviveFailuresAndPowerLoss) {
  uint64_t compaction_count = 0;
  for (uint64_t seed = 1; seed <= get_seed_count(4) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    const auto disk = std::make_shared<MemoryDisk>();
    const StoreOptions options = make_sliced_options(seed);
    auto store = unwrap(LogStore::open(disk, options));
    StoreModel model;
    for (int round = 0; round < 12 && !HasFailure(); ++round) {
      while (model.files.size() < 8) {
        model.files[create_file(*store, std::to_string(store->get_last_position()))];
      }
      if (workload.draw(5) == 0) {
        disk->inject_failure(DiskOperation::kStageMetadata, IoErrorKind::kNoSpace,
                             workload.draw(20));
      }
      // The round ends with a compaction, so that the start reads what that has written.
      const uint64_t old_count = disk->get_staged_commit_count();
      for (int step = 0; step < 300 && disk->get_staged_commit_count() == old_count; ++step) {
        if (step == 150) disk->clear_failures();
        if (workload.draw(6) == 0 || model.files.empty()) {
          workload.mutate(*store, model);
        } else {
          auto& [file_id, file] =
              *std::next(model.files.begin(), workload.draw(model.files.size()));
          update_block(*store, file_id, file, workload.draw(120) * 30);
        }
        workload.run_random_tasks(*store);
        if (workload.draw(8) == 0) unwrap(store->write_checkpoint());
      }
      while (store->run_task(StoreTask::kWriteLog) || store->run_task(StoreTask::kSyncLog)) {
      }
      disk->fail_after_operations(workload.draw(2) * workload.draw(30));
      static_cast<void>(store->write_checkpoint());
      store->run_pending_tasks();
      store.reset();
      disk->crash(workload.draw(1'000'000));
      store = unwrap(LogStore::open(disk, options));
      model.expect_store(*store);
    }
    compaction_count += disk->get_staged_commit_count();
  }
  EXPECT_GE(compaction_count, 30);
}

TEST(CompactionTest, ADirectoryKeepsFewRecordsAndDropsAnInterruptedCompaction) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path("store");
  const StoreOptions options{.log_bytes = 8 << 20, .compaction_slice_bytes = 16 << 10};
  auto store = unwrap(LogStore::open(path, options));
  StoreModel model;
  for (int index = 0; index < 300; ++index) model.files[create_file(*store, std::to_string(index))];
  std::mt19937_64 random{1};
  uint64_t replacement_count = 0;
  for (uint64_t old_size = 0, round = 0; round < 30; ++round) {
    for (auto& [file_id, file] : model.files) {
      if (random() % 4 != 0) continue;
      const uint64_t offset = random() % 8 * kBlockSize;
      write_blocking(*store, file_id, offset, std::to_string(round % 10));
      file.put_bytes(offset, offset + 1, std::to_string(round % 10));
      file.size = std::max(file.size, offset + 1);
    }
    unwrap(store->write_checkpoint());
    const uint64_t size = std::filesystem::file_size(path / "metadata");
    replacement_count += size < std::exchange(old_size, size);
  }
  EXPECT_GE(replacement_count, 1);
  store.reset();
  std::ofstream{path / "metadata.new"} << "incomplete";
  store = unwrap(LogStore::open(path, {.has_threads = false}));
  EXPECT_FALSE(std::filesystem::exists(path / "metadata.new"));
  model.expect_store(*store);
}

class LargeFileTest : public SteppedStoreTest {
 protected:
  LargeFileTest() {
    options_.recent_entry_budget = StoreOptions{}.recent_entry_budget;
    restart_after_power_loss();
    file_id_ = create_file(*store_, "ledger");
    // Too few for a merge.
    for (uint64_t index = 150; index-- > 0;) update_block(index * 85);
    unwrap(store_->write_checkpoint());
  }

  void update_block(uint64_t index) {
    rangefs::update_block(*store_, file_id_, model_.files[file_id_], index);
  }

  FileId file_id_ = 0;
  StoreModel model_;
};

TEST_F(LargeFileTest, ACheckpointHasOnlyTheNewPointers) {
  const uint64_t old_size = disk_->get_checkpoint_bytes();
  for (const uint64_t index : {85, 7, 85}) {
    update_block(index);
    store_->run_pending_tasks();
  }
  unwrap(store_->write_checkpoint());
  EXPECT_LT(disk_->get_checkpoint_bytes() - old_size, 1000);
  restart_after_power_loss();
  model_.expect_store(*store_);
}

TEST_F(LargeFileTest, TheHistoryHasMostlyTheNewPointers) {
  constexpr uint64_t kSnapshotCount = 40;
  for (uint64_t index = 0; index < kSnapshotCount; ++index) {
    store_->create_named_snapshot(std::to_string(index)).value();
    model_.snapshots[std::to_string(index)] = model_.files;
    update_block(index * 3 * 85);
    store_->run_pending_tasks();
  }
  unwrap(store_->write_checkpoint());
  // Each whole map would take more than a block.
  EXPECT_LT(store_->get_statistics().pool_used_bytes / kBlockSize, 150 + kSnapshotCount + 8);
  restart_after_power_loss();
  model_.expect_store(*store_);
}

TEST(HistoryCodecTest, AMapOfFormatVersion5KeepsOnlyEntriesAmongTheFirst64) {
  BlockMap old_map;
  for (uint32_t index = 0; index < 100; ++index) {
    old_map.recent_entries.push_back({index, {index + 1, 0, 1}});
  }
  XdrWriter writer;
  HistoryCodec{}.encode_versions(
      {.maps = {{{make_file_key(2), 2}, 1, std::make_shared<BlockMap>(old_map)}}}, writer);
  // Kind, positions, 44 bytes of unchanged fields, the mask of the kept entries, the new entries.
  const std::vector new_entries(old_map.recent_entries.begin() + 64, old_map.recent_entries.end());
  writer(uint32_t{2}, LogPosition{2}, LogPosition{3}, uint32_t{44}, UINT64_MAX, UINT64_MAX,
         new_entries);
  FileHistory history;
  ASSERT_TRUE(HistoryCodec{}.decode_versions(2, writer.get_bytes(), history));
  EXPECT_EQ(history.maps.at(1).value->recent_entries, old_map.recent_entries);
}

TEST(BlockAllocatorTest, NodesOfAnAgedPoolAreWrittenInLongRunsAlsoAfterARestart) {
  constexpr size_t kDataCount = 100'000;
  auto allocator = std::make_unique<BlockAllocator>(kDataCount / 4);
  std::vector<uint64_t> data_blocks(kDataCount);
  std::deque<uint64_t> nodes(kDataCount / 170);
  for (uint64_t& index : data_blocks) index = allocator->allocate_block(BlockKind::kData);
  for (uint64_t& index : nodes) index = allocator->allocate_block(BlockKind::kNode);
  std::mt19937_64 random{1};
  uint64_t run_count = 0;
  const auto run_checkpoint = [&](CheckpointScope scope) {
    for (int count = 0; count < 1000; ++count) {
      allocator->release_block(std::exchange(data_blocks[random() % kDataCount],
                                             allocator->allocate_block(BlockKind::kData)));
      if (count % 4 != 0) continue;
      const uint64_t index = allocator->allocate_block(BlockKind::kNode);
      run_count += index != nodes.back() + 1;
      nodes.push_back(index);
      allocator->release_block(nodes.front());
      nodes.pop_front();
    }
    XdrWriter record;
    allocator->encode_checkpoint(record, scope);
    allocator->complete_checkpoint();
    return record;
  };
  for (int count = 0; count < 600; ++count) run_checkpoint({});
  const XdrWriter record = run_checkpoint({CheckpointScope::Kind::kEverything});
  allocator = std::make_unique<BlockAllocator>(kDataCount / 4);
  XdrReader reader{record.get_bytes()};
  allocator->decode_checkpoint(reader);
  allocator->list_decoded_regions();
  EXPECT_EQ(allocator->get_used_count(), data_blocks.size() + nodes.size());
  run_count = 0;
  for (int count = 0; count < 40; ++count) run_checkpoint({});
  EXPECT_LT(run_count, 40 * 250 / 10);
  EXPECT_LT(allocator->get_end_index(), kDataCount / 10 * 14);
}

}  // namespace
}  // namespace rangefs
