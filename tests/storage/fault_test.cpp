#include <gmock/gmock.h>

#include <numeric>

#include "storage/store_fixture.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

class FaultTest : public SteppedStoreTest {
 protected:
  FaultTest() : file_id_(create_file(*store_, "ledger")) { store_->run_pending_tasks(); }

  /// The log offset of the next frame. Valid until the first checkpoint.
  uint64_t get_log_end() { return store_->get_statistics().log_used_bytes; }

  /// The offsets of the frame at `frame_offset` and of its copy.
  std::vector<uint64_t> find_frame_offsets(uint64_t frame_offset) {
    std::string log(options_.log_bytes, '\0');
    unwrap(disk_->read_log(0, log));
    const std::string first_block = log.substr(frame_offset, kBlockSize);
    return {frame_offset, log.find(first_block, frame_offset + kBlockSize)};
  }

  /// Appends blocks of `fill` until a write is refused, and returns the reason.
  StoreError write_until_refused(char fill, const std::function<void()>& run_tasks) {
    while (true) {
      const auto written = store_->write_file(file_id_, store_->get_metadata(file_id_)->size,
                                              std::string(8192, fill));
      if (!written) return written.error();
      run_tasks();
    }
  }

  FileId file_id_;
};

TEST_F(FaultTest, AcknowledgesAWriteOnlyAfterTheSync) {
  bool is_acknowledged = false;
  store_->call_when_durable(*store_->write_file(file_id_, 0, "record"),
                            [&] { is_acknowledged = true; });
  for (const StoreTask task : kStoreTasks) {
    if (task != StoreTask::kSyncLog) store_->run_task(task);
  }
  EXPECT_FALSE(is_acknowledged);
  EXPECT_EQ(disk_->get_pool_bytes(), 0);
  store_->run_pending_tasks();
  EXPECT_TRUE(is_acknowledged);
}

TEST_F(FaultTest, TheChangeAttributeOfALostWriteIsNotReused) {
  std::set<uint64_t> changes;
  for (int crash_count = 0; crash_count < 3; ++crash_count) {
    ASSERT_TRUE(store_->write_file(file_id_, 0, std::to_string(crash_count)));
    EXPECT_TRUE(changes.insert(store_->get_metadata(file_id_)->change).second);
    restart_after_power_loss();
    EXPECT_EQ(read_all(*store_, file_id_), "");
  }
}

TEST_F(FaultTest, AFailedLogWriteOrSyncAcknowledgesNothingEvenIfARetryWouldSucceed) {
  for (const DiskOperation operation : {DiskOperation::kWriteLog, DiskOperation::kSyncLog}) {
    failures_.clear();
    disk_->inject_failure(operation, IoErrorKind::kIo);
    const LogPosition position = *store_->write_file(file_id_, 0, "record");
    store_->call_when_durable(position, [] { ADD_FAILURE() << "the write was acknowledged"; });
    store_->run_pending_tasks();
    disk_->clear_failures();
    store_->run_pending_tasks();
    EXPECT_EQ(failures_.size(), 1);
    EXPECT_TRUE(store_->get_statistics().has_failed);
    EXPECT_LT(store_->get_durable_position(), position);
    EXPECT_GT(store_->put_row({1}, ClientRow{.owner = "client"}), store_->get_durable_position());
    EXPECT_EQ(get_error(store_->write_file(file_id_, 0, "record")), StoreError::kIo);
    restart_after_power_loss();
  }
}

TEST_F(FaultTest, AFailedCheckpointStopsTheStoreAndKeepsTheLog) {
  for (const DiskOperation operation :
       {DiskOperation::kWriteData, DiskOperation::kSyncData, DiskOperation::kCommitMetadata}) {
    failures_.clear();
    const std::string record = fmt::format("record {}", static_cast<int>(operation));
    ASSERT_TRUE(store_->write_file(file_id_, 0, record));
    commit_log();
    disk_->inject_failure(operation, IoErrorKind::kIo);
    EXPECT_EQ(get_error_kind(store_->write_checkpoint()), IoErrorKind::kIo);
    EXPECT_EQ(failures_.size(), 1);
    restart_after_power_loss();
    EXPECT_EQ(read_all(*store_, file_id_), record);
  }
}

TEST_F(FaultTest, DiscardsATornLastFrame) {
  ASSERT_TRUE(store_->write_file(file_id_, 0, "acknowledged"));
  commit_log();
  const uint64_t frame_offset = get_log_end();
  ASSERT_TRUE(store_->write_file(file_id_, 0, std::string(20'000, 'x')));
  store_->run_task(StoreTask::kWriteLog);
  for (const uint64_t offset : find_frame_offsets(frame_offset))
    disk_->corrupt_log(offset + 10'000);
  restart_after_power_loss();
  EXPECT_EQ(read_all(*store_, file_id_), "acknowledged");
}

TEST_F(FaultTest, SurvivesDamageToEitherCopyOfTheLastFrame) {
  for (const size_t index : {0, 1}) {
    for (const uint64_t damaged_offset : {0, 10'000}) {
      const std::string record = fmt::format("{:20000}", damaged_offset + index);
      const uint64_t frame_offset = get_log_end();
      ASSERT_TRUE(store_->write_file(file_id_, 0, record));
      commit_log();
      disk_->corrupt_log(find_frame_offsets(frame_offset).at(index) + damaged_offset);
      // The second start finds a successor, so the first must have restored the frame.
      restart_after_power_loss();
      restart_after_power_loss();
      EXPECT_EQ(read_all(*store_, file_id_), record);
    }
  }
}

TEST_F(FaultTest, ACopySurvivesTheTornWriteOfTheNextFrame) {
  const uint64_t frame_offset = get_log_end();
  ASSERT_TRUE(store_->write_file(file_id_, 0, "acknowledged"));
  commit_log();
  const uint64_t next_offset = get_log_end();
  // The largest frame, of which everything but the header has reached the disk.
  unwrap(disk_->write_log(next_offset, std::string(options_.log_bytes / 8, 'x')));
  disk_->corrupt_log(frame_offset + 100);
  restart_after_power_loss();
  EXPECT_EQ(read_all(*store_, file_id_), "acknowledged");
}

TEST_F(FaultTest, ReportsDamageToAnyByteOfAFrameThatHasASuccessor) {
  const uint64_t frame_offset = get_log_end();
  ASSERT_TRUE(store_->write_file(file_id_, 0, "first"));
  commit_log();
  ASSERT_TRUE(store_->write_file(file_id_, 5, "second"));
  commit_log();
  store_.reset();
  // The frame header, the mutation header, the write and most of the metadata row.
  for (uint64_t offset = frame_offset; offset < frame_offset + 250; ++offset) {
    SCOPED_TRACE(offset);
    disk_->corrupt_log(offset);
    const auto store = LogStore::open(disk_, options_);
    ASSERT_EQ(get_error_kind(store), IoErrorKind::kCorrupt);
    EXPECT_THAT(store.error().message, HasSubstr(fmt::format("corrupt at byte {}", frame_offset)));
    disk_->corrupt_log(offset);
  }
  EXPECT_EQ(read_all(*unwrap(LogStore::open(disk_, options_)), file_id_), "firstsecond");
}

TEST(LogDamageTest, RefusesALogWithAHoleOfAnySize) {
  constexpr uint64_t kWrittenSize = 24 << 20;
  const struct {
    const char* name;
    uint64_t hole_size;
    bool has_mark;
  } test_cases[] = {
      {"longer than the search for a later frame", 20 << 20, true},
      {"the same without a mark", 20 << 20, false},
      {"up to the end of the log", kWrittenSize, true},
  };
  for (const auto& [name, hole_size, has_mark] : test_cases) {
    SCOPED_TRACE(name);
    const auto disk = std::make_shared<MemoryDisk>();
    const StoreOptions options{.has_threads = false, .log_bytes = 128 << 20};
    auto store = unwrap(LogStore::open(disk, options));
    const FileId file_id = create_file(*store, "ledger");
    while (store->get_statistics().log_used_bytes < kWrittenSize) {
      ASSERT_TRUE(store->write_file(file_id, 0, std::string(512 << 10, 'r')));
      store->run_pending_tasks();
    }
    store.reset();
    unwrap(disk->write_log(1 << 20, std::string(hole_size, '\0')));
    if (!has_mark) unwrap(disk->write_log_mark(""));
    EXPECT_EQ(get_error_kind(LogStore::open(disk, options)), IoErrorKind::kCorrupt);
  }
}

TEST_F(FaultTest, RefusesWritesWhileTheBufferIsFullButAcceptsRecoveryRecords) {
  ASSERT_EQ(write_until_refused('a', [&] { commit_log(); }), StoreError::kWouldBlock);
  EXPECT_LT(store_->get_statistics().buffered_bytes, options_.write_buffer_bytes + 16384);
  bool is_writable = false;
  store_->call_when_writable([&] { is_writable = true; });
  const LogPosition position = store_->put_row({1}, ClientRow{.owner = "client"});
  commit_log();
  store_->run_task(StoreTask::kCallbacks);
  EXPECT_EQ(store_->get_durable_position(), position);
  EXPECT_FALSE(is_writable);
  store_->run_pending_tasks();
  EXPECT_TRUE(is_writable);
  EXPECT_TRUE(store_->write_file(file_id_, 0, "record"));
}

TEST_F(FaultTest, AFullLogIsNotOverwrittenBeforeItsCheckpoint) {
  uint64_t record_count = 0;
  while (store_->get_durable_position() == store_->get_last_position()) {
    store_->put_row({++record_count}, ClientRow{.owner = "client"});
    commit_log();
  }
  restart_after_power_loss();
  EXPECT_EQ(store_->list_rows<ClientRow>().size(), record_count - 1);
}

TEST_F(FaultTest, AFullDiskRefusesWritesAndRecoversAfterADeletion) {
  disk_->set_capacity(2 << 20);
  ASSERT_EQ(write_until_refused('a', [&] { store_->run_pending_tasks(); }), StoreError::kNoSpace);
  EXPECT_EQ(get_error(store_->create_file(kRootFileId, "other", {})), StoreError::kNoSpace);
  EXPECT_EQ(store_->get_space_usage().available_bytes, 0);
  const uint64_t size = store_->get_metadata(file_id_)->size;
  EXPECT_GT(size, 1 << 20);
  store_->put_row({1}, ClientRow{.owner = "client"});
  store_->run_pending_tasks();
  restart_after_power_loss();
  EXPECT_TRUE(read_all(*store_, file_id_) == std::string(size, 'a'));
  EXPECT_EQ(store_->list_rows<ClientRow>().size(), 1);

  ASSERT_TRUE(store_->update_metadata(file_id_, {.size = 0}));
  store_->run_pending_tasks();
  EXPECT_TRUE(store_->write_file(file_id_, 0, "record"));
  EXPECT_TRUE(failures_.empty());
}

TEST_F(FaultTest, OverwritesOnANearlyFullDiskWaitForTheCheckpoint) {
  constexpr uint64_t kFileSize = 512 << 10;
  // The reserve, the margin below which writes are refused, the file, and its overridden blocks.
  disk_->set_capacity(2 * options_.write_buffer_bytes + kFileSize + (192 << 10));
  const std::string data(64 << 10, 'a');
  for (uint64_t offset = 0; offset < 20 * kFileSize; offset += data.size()) {
    auto written = store_->write_file(file_id_, offset % kFileSize, data);
    if (get_error(written) == StoreError::kWouldBlock) {
      store_->run_pending_tasks();
      written = store_->write_file(file_id_, offset % kFileSize, data);
    }
    ASSERT_EQ(get_error(written), std::nullopt) << "offset=" << offset;
    commit_log();
    store_->run_task(StoreTask::kApply);
  }
}

TEST_F(FaultTest, GrowthOnAFullDiskWaitsForTheBlocksOfATruncatedFile) {
  disk_->set_capacity(12 << 20);
  const auto run_all_tasks = [&] { store_->run_pending_tasks(); };
  ASSERT_EQ(write_until_refused('a', run_all_tasks), StoreError::kNoSpace);
  const uint64_t full_size = store_->get_metadata(file_id_)->size;
  store_->update_metadata(file_id_, {.size = 0}).value();
  commit_log();
  store_->run_task(StoreTask::kApply);
  EXPECT_EQ(write_until_refused('b', [] {}), StoreError::kWouldBlock);
  run_all_tasks();
  EXPECT_EQ(write_until_refused('b', run_all_tasks), StoreError::kNoSpace);
  EXPECT_GT(store_->get_metadata(file_id_)->size, full_size / 2);
}

TEST_F(FaultTest, GrowthThatWaitsForErasuresDoesNotBlockOverwrites) {
  const FileId other_id = create_file(*store_, "other");
  const std::string data(8192, 'o');
  store_->write_file(other_id, 0, data).value();
  disk_->set_capacity(12 << 20);
  ASSERT_EQ(write_until_refused('a', [&] { store_->run_pending_tasks(); }), StoreError::kNoSpace);
  store_->update_metadata(file_id_, {.size = 0}).value();
  commit_log();
  store_->run_task(StoreTask::kApply);
  ASSERT_EQ(write_until_refused('b', [] {}), StoreError::kWouldBlock);

  // The last writer overwrites, and the others extend the truncated file.
  constexpr size_t kWriterCount = 1000;
  std::vector<WriteTicket> tickets(kWriterCount);
  std::vector<size_t> ready_indexes(kWriterCount);
  std::iota(ready_indexes.begin(), ready_indexes.end(), 0);
  bool is_overwritten = false;
  for (size_t round = 0; round < kWriterCount && !is_overwritten; ++round) {
    for (const size_t index : std::exchange(ready_indexes, {})) {
      const bool is_overwrite = index == kWriterCount - 1;
      if (store_->write_file(is_overwrite ? other_id : file_id_, is_overwrite ? 0 : 1 << 30, data,
                             nullptr, nullptr, tickets[index])) {
        is_overwritten = is_overwrite;
      } else {
        store_->queue_write(tickets[index], data.size(),
                            [&, index] { ready_indexes.push_back(index); });
      }
    }
    commit_log();
    store_->run_task(StoreTask::kCallbacks);
  }
  EXPECT_TRUE(is_overwritten);
}

TEST_F(FaultTest, AJobThatFillsTheDiskLeavesSpaceForOverwrites) {
  const std::string block(kBlockSize, 'a');
  const auto write_block = [&](FileId file_id, uint64_t index) {
    auto written = store_->write_file(file_id, index * kBlockSize, block);
    while (get_error(written) == StoreError::kWouldBlock && store_->run_pending_tasks()) {
      written = store_->write_file(file_id, index * kBlockSize, block);
    }
    return get_error(written);
  };
  disk_->set_capacity(12 << 20);
  for (uint64_t index = 0; index < 256; ++index) ASSERT_FALSE(write_block(file_id_, index));
  const FileId job_id = create_file(*store_, "job");
  // An allocation stores no block, so its writes are no overwrites.
  ASSERT_TRUE(store_->allocate_range(job_id, {4 << 20, 1 << 30}));
  uint64_t job_size = 0;
  for (uint64_t index = 0; index < 5000; ++index) {
    if (!write_block(job_id, job_size)) ++job_size;
    ASSERT_FALSE(write_block(file_id_, index * 61 % 256)) << "index=" << index;
  }
  EXPECT_GT(job_size * kBlockSize, 8 << 20);
  EXPECT_LT(job_size * kBlockSize, 12 << 20);
}

TEST_F(FaultTest, TheSpaceOfADeletedFileStaysAvailableAcrossARestart) {
  // The log holds all that fills the disk, so it causes no checkpoint.
  options_.log_bytes = 32 << 20;
  store_.reset();
  disk_ = std::make_shared<MemoryDisk>();
  disk_->set_capacity(2 << 20);
  store_ = unwrap(LogStore::open(disk_, options_));
  const FileId file_id = create_file(*store_, "filler");
  const uint64_t available_bytes = store_->get_space_usage().available_bytes;
  for (uint64_t offset = 0; store_->write_file(file_id, offset, "x"); offset += kBlockSize) {
    store_->run_pending_tasks();
  }
  ASSERT_EQ(store_->get_space_usage().available_bytes, 0);
  ASSERT_TRUE(store_->update_metadata(file_id, {.size = 0}));
  store_->run_pending_tasks();
  store_.reset();
  store_ = unwrap(LogStore::open(disk_, options_));
  EXPECT_GT(store_->get_space_usage().available_bytes, available_bytes / 2);
}

TEST_F(FaultTest, SmallScatteredWritesDoNotOutgrowTheDisk) {
  disk_->set_capacity(2 << 20);
  store_->run_pending_tasks();
  for (uint64_t offset = 0;; offset += kBlockSize) {
    const auto error = get_error(store_->write_file(file_id_, offset, "record"));
    if (error == StoreError::kNoSpace) break;
    if (error) store_->run_pending_tasks();
  }
  ASSERT_TRUE(store_->update_metadata(file_id_, {.size = 0}));
  store_->run_pending_tasks();
  EXPECT_TRUE(store_->write_file(file_id_, 0, "record"));
}

/// A store that has 1 MiB available beside a file of 2 MiB.
class NearlyFullDiskTest : public FaultTest {
 protected:
  NearlyFullDiskTest() {
    // The log holds a whole burst, so only the space limits it.
    options_.log_bytes = 64 << 20;
    store_.reset();
    disk_ = std::make_shared<MemoryDisk>();
    store_ = unwrap(LogStore::open(disk_, options_));
    file_id_ = create_file(*store_, "ledger");
    for (int index = 0; index < 1000; ++index) {
      file_ids_.push_back(create_file(*store_, std::to_string(index)));
    }
    store_->run_pending_tasks();
    for (uint64_t offset = 0; offset < 2 << 20; offset += kBlockSize) {
      store_->write_file(file_id_, kDataOffset + offset, std::string(kBlockSize, 'a')).value();
      store_->run_pending_tasks();
    }
    unwrap(store_->write_checkpoint());
    const SpaceUsage usage = store_->get_space_usage();
    disk_->set_capacity(usage.total_bytes - usage.available_bytes + (1 << 20));
    store_->run_pending_tasks();
  }

  /// Makes `count` changes, and applies them only when the store makes one wait. Returns the number
  /// that it has accepted. Then requires that a deletion makes the store writable.
  size_t run_burst(size_t count, const std::function<std::optional<StoreError>(size_t)>& change) {
    size_t accepted_count = 0;
    for (size_t index = 0; index < count; ++index) {
      std::optional<StoreError> error = change(index);
      while (error == StoreError::kWouldBlock && store_->run_pending_tasks()) error = change(index);
      EXPECT_NE(error, StoreError::kWouldBlock);
      accepted_count += !error;
    }
    store_->run_pending_tasks();
    store_->update_metadata(file_id_, {.size = 0}).value();
    store_->run_pending_tasks();
    EXPECT_TRUE(store_->write_checkpoint());
    store_->run_pending_tasks();
    EXPECT_TRUE(store_->write_file(file_id_, 0, "record"));
    return accepted_count;
  }

  static constexpr uint64_t kDataOffset = uint64_t{20} << 30;
  std::vector<FileId> file_ids_;
};

TEST_F(NearlyFullDiskTest, ABurstOfHolePunchesWaitsForCheckpoints) {
  const auto punch_hole = [&](size_t index) {
    return get_error(
        store_->deallocate_range(file_id_, {kDataOffset + 2 * index * kBlockSize, kBlockSize}));
  };
  EXPECT_EQ(run_burst(256, punch_hole), 256);
}

TEST_F(NearlyFullDiskTest, ABurstOfAttributesIsRefusedAtTheAvailableSpace) {
  const MetadataUpdate update{.extended_attributes =
                                  ExtendedAttributes{{"preview", std::string(20'000, 'p')}}};
  const auto set_attribute = [&](size_t index) {
    return get_error(store_->update_metadata(file_ids_[index], update));
  };
  EXPECT_THAT(run_burst(1000, set_attribute), testing::AllOf(testing::Gt(10), testing::Lt(60)));
}

TEST_F(NearlyFullDiskTest, ABurstOfSymbolicLinksIsRefusedAtTheAvailableSpace) {
  const std::string target(4000, 't');
  const auto create_link = [&](size_t index) {
    return get_error(store_->create_file(kRootFileId, fmt::format("link{}", index),
                                         {.type = FileType::kSymlink, .symlink_target = target}));
  };
  EXPECT_THAT(run_burst(2000, create_link), testing::AllOf(testing::Gt(50), testing::Lt(300)));
}

TEST_F(FaultTest, TheDeletionOfAFileWithAnIndexNodeReadsNothingOnTheApplyThread) {
  for (uint64_t offset = 0; offset < 160 * kBlockSize; offset += kBlockSize) {
    store_->write_file(file_id_, offset, std::string(kBlockSize, 'a')).value();
    store_->run_pending_tasks();
  }
  unwrap(store_->write_checkpoint());
  const uint64_t used_bytes = store_->get_statistics().pool_used_bytes;
  store_->remove_entry(kRootFileId, "ledger").value();
  store_->delete_orphan(file_id_);
  commit_log();
  store_->run_task(StoreTask::kApply);
  // Only a read of the node can free the blocks below it.
  EXPECT_EQ(store_->get_statistics().pool_used_bytes, used_bytes);
  store_->run_pending_tasks();
  EXPECT_EQ(store_->get_statistics().pool_used_bytes, 0);
}

TEST_F(FaultTest, IndexMergesOfManyFilesDoNotOutgrowTheDisk) {
  std::vector<FileId> file_ids(20);
  for (size_t index = 0; index < file_ids.size(); ++index)
    file_ids[index] = create_file(*store_, std::to_string(index));
  // Each write of the last pass would move 33 pointers to as many new nodes.
  for (uint64_t pass = 0; pass < 33; ++pass) {
    if (pass == 32) disk_->set_capacity(disk_->get_pool_bytes() + (1 << 20));
    store_->run_pending_tasks();
    for (const FileId file_id : file_ids) store_->write_file(file_id, pass << 20, "record").value();
  }
  store_->run_pending_tasks();
  for (const FileId file_id : file_ids) store_->update_metadata(file_id, {.size = 0}).value();
  store_->run_pending_tasks();
  EXPECT_TRUE(store_->write_file(file_id_, 0, "record"));
}

TEST_F(FaultTest, ScatteredFreeBlocksRestoreTheReserve) {
  const FileId other_id = create_file(*store_, "other");
  for (uint64_t offset = 0; offset < 1 << 20; offset += kBlockSize) {
    for (const FileId file_id : {file_id_, other_id})
      store_->write_file(file_id, offset, std::string(kBlockSize, 'a')).value();
    store_->run_pending_tasks();
  }
  // Another program takes all free space and the reserve.
  unwrap(disk_->resize_reserve(0));
  disk_->set_capacity(disk_->get_pool_bytes());
  restart_after_power_loss();
  ASSERT_EQ(get_error(store_->write_file(file_id_, 0, "a")), StoreError::kNoSpace);
  store_->update_metadata(other_id, {.size = 0}).value();
  for (int count = 0; count < 2; ++count) {
    store_->run_pending_tasks();
    ASSERT_TRUE(store_->write_file(file_id_, 0, "a"));
    unwrap(store_->write_checkpoint());
    EXPECT_TRUE(read_all(*store_, file_id_) == std::string(1 << 20, 'a'));
    EXPECT_THAT(unwrap(store_->check_allocation()), testing::IsEmpty());
    restart_after_power_loss();
  }
}

TEST_F(FaultTest, ChangesThatFreeNothingDoNotPreventTheDeletionOfASnapshotOnAFullDisk) {
  disk_->set_capacity(2 << 20);
  ASSERT_EQ(write_until_refused('a', [&] { store_->run_pending_tasks(); }), StoreError::kNoSpace);
  store_->create_named_snapshot("close").value();
  for (uint64_t offset = 0; offset < store_->get_metadata(file_id_)->size; offset += kBlockSize) {
    static_cast<void>(store_->deallocate_range(file_id_, {offset, 100}));
    store_->run_pending_tasks();
  }
  ASSERT_TRUE(store_->update_metadata(file_id_, {.size = 0}));
  store_->delete_named_snapshot("close").value();
  store_->run_pending_tasks();
  EXPECT_TRUE(store_->write_file(file_id_, 0, "record"));
}

TEST_F(FaultTest, AcknowledgedWritesUseTheReserveIfAnotherProgramFillsTheDisk) {
  ASSERT_TRUE(store_->write_file(file_id_, 0, "record"));
  commit_log();
  disk_->set_capacity(options_.write_buffer_bytes);
  unwrap(store_->write_checkpoint());
  EXPECT_EQ(get_error(store_->write_file(file_id_, 0, "refused")), StoreError::kNoSpace);
  restart_after_power_loss();
  EXPECT_EQ(read_all(*store_, file_id_), "record");
}

TEST_F(FaultTest, AcknowledgedWritesStayInTheLogWhileNoSpaceCanBeFreed) {
  for (const DiskOperation operation :
       {DiskOperation::kWriteData, DiskOperation::kCommitMetadata}) {
    const std::string record = fmt::format("record {}", static_cast<int>(operation));
    ASSERT_TRUE(store_->write_file(file_id_, 0, record));
    disk_->inject_failure(operation, IoErrorKind::kNoSpace);
    EXPECT_EQ(get_error_kind(store_->write_checkpoint()), IoErrorKind::kNoSpace);
    EXPECT_EQ(get_error(store_->write_file(file_id_, 0, "refused")), StoreError::kNoSpace);
    EXPECT_EQ(read_all(*store_, file_id_), record);

    disk_->clear_failures();
    unwrap(store_->write_checkpoint());
    store_->run_pending_tasks();
    EXPECT_FALSE(store_->get_statistics().is_out_of_space);
    restart_after_power_loss();
    EXPECT_EQ(read_all(*store_, file_id_), record);
  }
  EXPECT_TRUE(failures_.empty());
}

TEST_F(FaultTest, AnUncachedReadSucceedsOrFailsAfterOnePrefetch) {
  ASSERT_TRUE(store_->write_file(file_id_, 0, "record"));
  store_->run_pending_tasks();
  std::string output(6, '\0');
  const auto read_after_prefetch = [&] {
    disk_->evict_cache();
    EXPECT_EQ(get_error(store_->read_file(file_id_, 0, output)), StoreError::kWouldBlock);
    std::optional<StoreError> error = StoreError::kWouldBlock;
    store_->prefetch_range(file_id_, 0, output.size(), [&](bool has_failed) {
      error = has_failed ? StoreError::kIo : get_error(store_->read_file(file_id_, 0, output));
    });
    store_->run_pending_tasks();
    return error;
  };
  EXPECT_EQ(read_after_prefetch(), std::nullopt);
  EXPECT_EQ(output, "record");
  disk_->inject_failure(DiskOperation::kReadData, IoErrorKind::kIo);
  EXPECT_EQ(read_after_prefetch(), StoreError::kIo);
}

TEST_F(FaultTest, AFailedPrefetchDoesNotFailALaterRead) {
  ASSERT_TRUE(store_->write_file(file_id_, 0, "record"));
  store_->run_pending_tasks();
  disk_->inject_failure(DiskOperation::kReadData, IoErrorKind::kIo);
  store_->prefetch_range(file_id_, 0, 6, [](bool has_failed) { EXPECT_TRUE(has_failed); });
  store_->run_task(StoreTask::kPrefetch);
  disk_->clear_failures();
  disk_->evict_cache();
  std::string output(6, '\0');
  EXPECT_EQ(get_error(store_->read_file(file_id_, 0, output)), StoreError::kWouldBlock);
}

}  // namespace
}  // namespace rangefs
