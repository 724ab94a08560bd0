#include <absl/cleanup/cleanup.h>

#include <semaphore>
#include <thread>

#include "storage/log/log_writer.h"
#include "storage/store_fixture.h"
#include "support/wait.h"

namespace rangefs {
namespace {

TEST(ThrottlingTest, AdmitsWritesAsWritebackProgresses) {
  constexpr uint64_t kLogSize = 8 << 20;
  constexpr uint64_t kWindowSize = kLogSize / 4;
  const std::string record(16 << 10, 'r');
  const auto disk = std::make_shared<MemoryDisk>();
  std::counting_semaphore<> permits{0};
  bool is_first_pass = true;
  disk->write_back_hook = [&](Disk::ProgressCallback on_progress) {
    if (!std::exchange(is_first_pass, false)) return;
    for (const double completed_fraction : {0.25, 0.5, 0.75}) {
      permits.acquire();
      on_progress(completed_fraction);
    }
    permits.acquire();
  };
  const auto store = unwrap(LogStore::open(disk, {.log_bytes = kLogSize}));
  const absl::Cleanup finish_writeback = [&] { permits.release(4); };
  const FileId file_id = create_file(*store, "ledger");

  for (int step = 0; step < 3; ++step) {
    while (store->write_file(file_id, 0, record)) wait_until_durable(*store);
    const uint64_t used_size = store->get_statistics().log_used_bytes;
    // The window, and the completed fraction of a pass that has from 1 MiB to the window.
    EXPECT_GE(used_size, kWindowSize + step * (1 << 20) / 4);
    EXPECT_LT(used_size, kWindowSize + step * kWindowSize / 4 + 4 * record.size());
    wait_for_callback([&](auto callback) {
      store->call_when_writable(callback);
      permits.release();
    });
    EXPECT_TRUE(store->write_file(file_id, 0, record));
  }
  EXPECT_EQ(store->get_statistics().checkpoint_count, 0);
}

TEST(ThrottlingTest, ACheckpointDoesNotWaitForTheWritebackOfLaterBlocks) {
  const std::string first_data(1 << 20, 'a');
  const std::string later_data(1 << 20, 'b');
  const auto disk = std::make_shared<MemoryDisk>();
  std::counting_semaphore<> permits{0};
  std::atomic<int> pass_count = 0;
  std::atomic<int> seal_count = 0;
  disk->write_back_hook = [&](Disk::ProgressCallback) {
    ++pass_count;
    permits.acquire();
  };
  disk->seal_hook = [&] { ++seal_count; };
  auto store = unwrap(LogStore::open(disk, {.log_bytes = 32 << 20}));
  const FileId file_id = create_file(*store, "ledger");
  write_blocking(*store, file_id, 0, first_data);
  EXPECT_TRUE(wait_until([&] { return pass_count == 1; }));
  std::jthread checkpoint_thread{[&] { EXPECT_TRUE(store->write_checkpoint()); }};
  EXPECT_TRUE(wait_until([&] { return seal_count > 0; }));
  write_blocking(*store, file_id, first_data.size(), later_data);
  EXPECT_TRUE(wait_until([&] { return store->get_statistics().buffered_bytes == 0; }));
  EXPECT_EQ(store->get_statistics().checkpoint_count, 0);
  permits.release();
  EXPECT_TRUE(wait_until([&] { return store->get_statistics().checkpoint_count > 0; }));
  permits.release(1000);
  checkpoint_thread.join();

  store.reset();
  disk->crash(1);
  store = unwrap(LogStore::open(disk, {.log_bytes = 32 << 20}));
  EXPECT_TRUE(read_all(*store, file_id) == first_data + later_data);
}

TEST(ThrottlingTest, ClosingTheStoreAbandonsACheckpointThatWaitsForWriteback) {
  const std::string data(1 << 20, 'a');
  const auto disk = std::make_shared<MemoryDisk>();
  std::atomic<bool> was_cancelled = false;
  std::atomic<bool> has_sealed = false;
  disk->write_back_hook = [&](Disk::ProgressCallback on_progress) {
    was_cancelled = wait_until([&] { return !on_progress(0); });
  };
  disk->seal_hook = [&] { has_sealed = true; };
  const StoreOptions options{.log_bytes = 32 << 20};
  auto store = unwrap(LogStore::open(disk, options));
  const FileId file_id = create_file(*store, "ledger");
  constexpr uint64_t kWriteCount = 8;  // The window, and the interval of checkpoints.
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    write_blocking(*store, file_id, index * data.size(), data);
  }
  wait_until_durable(*store);
  ASSERT_TRUE(wait_until([&] { return has_sealed.load(); }));
  const uint64_t checkpoint_bytes = disk->get_checkpoint_bytes();

  store.reset();
  EXPECT_TRUE(was_cancelled);
  EXPECT_EQ(disk->get_checkpoint_bytes(), checkpoint_bytes);
  disk->write_back_hook = nullptr;
  disk->crash(1);
  store = unwrap(LogStore::open(disk, options));
  EXPECT_TRUE(read_all(*store, file_id) == std::string(kWriteCount * data.size(), 'a'));
}

TEST(ThrottlingTest, WritebackContinuesWhileACheckpointIsCommitted) {
  const auto disk = std::make_shared<MemoryDisk>();
  std::atomic<bool> may_commit = true;
  std::atomic<bool> is_committing = false;
  std::atomic<bool> has_written_back = false;
  disk->checkpoint_hook = [&] {
    if (may_commit) return;
    is_committing = true;
    may_commit.wait(false);
  };
  disk->write_back_hook = [&](Disk::ProgressCallback) { has_written_back = is_committing.load(); };
  const auto store = unwrap(LogStore::open(disk, {.log_bytes = 32 << 20}));
  const FileId file_id = create_file(*store, "ledger");
  may_commit = false;
  const std::jthread checkpoint_thread{[&] { EXPECT_TRUE(store->write_checkpoint()); }};
  EXPECT_TRUE(wait_until([&] { return is_committing.load(); }));
  for (int count = 0; count < 2; ++count) {
    write_blocking(*store, file_id, 0, std::string(1 << 20, 'r'));
  }
  EXPECT_TRUE(wait_until([&] { return has_written_back.load(); }));
  may_commit = true;
  may_commit.notify_all();
}

TEST(GroupCommitTest, MutationsThatNobodyAwaitsShareASyncAndStillBecomeDurable) {
  constexpr uint64_t kMutationCount = 200;
  const auto store = unwrap(LogStore::open(std::make_shared<MemoryDisk>(), {.log_bytes = 8 << 20}));
  const uint64_t first_sync_count = store->get_statistics().log_sync_count;
  const auto start_time = std::chrono::steady_clock::now();
  for (uint32_t index = 0; index < kMutationCount; ++index) {
    store->put_lease_seconds(index);
    std::this_thread::sleep_for(std::chrono::microseconds{100});
  }
  while (store->get_durable_position() < store->get_last_position()) std::this_thread::yield();
  const auto delay_count =
      (std::chrono::steady_clock::now() - start_time) / std::chrono::milliseconds{5};
  EXPECT_LE(store->get_statistics().log_sync_count - first_sync_count, delay_count + 1);
}

TEST(BurstTest, WritesThatWaitInMemoryAreReadableAndReachThePoolWithoutFurtherLoad) {
  constexpr FileId kEndFileId = 2000;
  const auto store = unwrap(LogStore::open(std::make_shared<MemoryDisk>(),
                                           {.log_bytes = 32 << 20, .write_buffer_bytes = 1 << 20}));
  const auto make_record = [](FileId file_id, int pass) {
    return fmt::format("{:4095}{}", file_id, pass);
  };
  for (int pass = 0; pass < 3; ++pass) {
    for (FileId file_id = kRootFileId + 1; file_id < kEndFileId; ++file_id) {
      if (pass == 0) create_file(*store, std::to_string(file_id));
      write_blocking(*store, file_id, 0, make_record(file_id, pass));
    }
    for (FileId file_id = kRootFileId + 1; file_id < kEndFileId; ++file_id) {
      ASSERT_TRUE(read_all(*store, file_id) == make_record(file_id, pass));
    }
    EXPECT_TRUE(wait_until([&] { return store->get_statistics().buffered_bytes == 0; }));
  }
}

TEST(BurstTest, OnlySmallFramesAreCopied) {
  const auto count_log_writes = [](size_t data_size, bool is_burst) {
    const StoreOptions options{.log_bytes = 8 << 20};
    MemoryDisk disk;
    unwrap(disk.create_log(options.log_bytes));
    LogWriter log{
        disk,
        unwrap(make_log_anchor(options.log_bytes, 1)),
        {},
        options,
        {.publish_operation = [](const Operation&, LogPosition) { return IoResult<>{}; }}};
    OperationWriter operations;
    operations.write_data(kRootFileId + 1, 0, std::string(data_size, 'd'));
    LogWriter::Lock{log}.append_mutation(operations.get_bytes());
    log.report_burst(BootClock::now() + std::chrono::hours{is_burst ? 1 : -1});
    disk.inject_failure(DiskOperation::kWriteLog, IoErrorKind::kIo, /*skip_count=*/1);
    EXPECT_TRUE(log.write_frame());
    return log.get_failure() ? 2 : 1;
  };
  EXPECT_EQ(count_log_writes(100 << 10, /*is_burst=*/false), 2);
  EXPECT_EQ(count_log_writes(100 << 10, /*is_burst=*/true), 1);
  EXPECT_EQ(count_log_writes(4 << 10, /*is_burst=*/true), 2);
}

TEST(PrefetchTest, TheQueueOfHintsIsBounded) {
  const auto store = unwrap(
      LogStore::open(std::make_shared<MemoryDisk>(), {.has_threads = false, .log_bytes = 8 << 20}));
  const FileId file_id = create_file(*store, "ledger");
  for (int count = 0; count < 10'000; ++count) store->prefetch_range(file_id, 0, 1, {});
  bool has_run_callback = false;
  store->prefetch_range(file_id, 0, 1, [&](bool) { has_run_callback = true; });
  int read_count = 0;
  while (store->run_task(StoreTask::kPrefetch)) ++read_count;
  EXPECT_LT(read_count, 5'000);
  EXPECT_TRUE(has_run_callback);
}

TEST(PrefetchTest, ARepairDelaysNoOtherColdRead) {
  constexpr uint64_t kRecordCount = 400;
  const auto disk = std::make_shared<MemoryDisk>();
  const auto store = unwrap(LogStore::open(disk, {.log_bytes = 8 << 20}));
  const FileId file_id = create_file(*store, "ledger");
  const auto make_record = [](uint64_t index) { return fmt::format("<record {:3}>", index); };
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    write_blocking(*store, file_id, index * kBlockSize, make_record(index));
  }
  unwrap(store->write_checkpoint());
  disk->replace_block(disk->find_blocks(make_record(7)).at(0), std::string(kBlockSize, '#'));
  disk->evict_cache();
  std::atomic<uint64_t> intact_count = 0;
  std::atomic<uint64_t> failed_count = 0;
  store->set_repair_source([&](std::string_view, size_t&) -> IoResult<std::string> {
    EXPECT_TRUE(wait_until([&] { return intact_count == kRecordCount - 1; }));
    return make_io_error(IoErrorKind::kIo, "timeout");
  });
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    store->prefetch_range(file_id, index * kBlockSize, make_record(index).size(),
                          [&, index](bool has_failed) {
                            std::string data(make_record(index).size(), '?');
                            const auto read = store->read_file(file_id, index * kBlockSize, data);
                            intact_count += read && data == make_record(index);
                            failed_count += has_failed && !read;
                          });
  }
  EXPECT_TRUE(wait_until([&] { return failed_count == 1; }));
  store->stop();
}

TEST(ScrubTest, FindsDamageInTheBackgroundOnceAPassIsDue) {
  const auto disk = std::make_shared<MemoryDisk>();
  std::atomic<int64_t> time_seconds = 1'800'000'000;
  std::promise<std::string> description;
  const auto store =
      unwrap(LogStore::open(disk, {.log_bytes = 8 << 20,
                                   .wall_clock = [&] { return Timestamp{time_seconds}; },
                                   .on_damage = [&](const DataDamage&, const std::string& text,
                                                    bool) { description.set_value(text); }}));
  write_blocking(*store, create_file(*store, "ledger"), 0, "balance");
  unwrap(store->write_checkpoint());
  disk->replace_block(disk->find_blocks("balance").at(0), std::string(kBlockSize, '#'));
  EXPECT_EQ(store->get_statistics().scrubbed_bytes, 0);
  time_seconds += 60;
  EXPECT_EQ(description.get_future().get(), "file 2 (/ledger), bytes 0 to 6");
}

}  // namespace
}  // namespace rangefs
