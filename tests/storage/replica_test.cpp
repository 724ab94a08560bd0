#include "storage/random_workload.h"
#include "storage/replica_node.h"

namespace rangefs {
namespace {

void fill_file(LogStore& store, FileId file_id, uint64_t size, char fill) {
  const std::string block(32768, fill);
  for (uint64_t offset = 0; offset < size; offset += block.size()) {
    store.write_file(file_id, offset, block).value();
    store.run_pending_tasks();
  }
}

class ReplicaTest : public testing::Test {
 protected:
  ReplicaTest() {
    unwrap(primary_.store->promote(1));
    copy_snapshot(primary_, standby_);
  }

  Node primary_{1};
  Node standby_{2};
};

TEST_F(ReplicaTest, APositionIsDurableOnlyWhenBothSyncedAndReplicated) {
  LogStore& store = *primary_.store;
  const LogPosition first_position = store.put_lease_seconds(1);
  store.run_pending_tasks();
  EXPECT_EQ(store.get_local_durable_position(), first_position);
  EXPECT_EQ(store.get_durable_position(), 0);

  const LogPosition second_position = store.put_lease_seconds(2);
  store.set_replicated_position(second_position);
  EXPECT_EQ(store.get_durable_position(), first_position);
  store.run_pending_tasks();
  EXPECT_EQ(store.get_durable_position(), second_position);
}

TEST_F(ReplicaTest, APositionOnEnoughStandbysIsDurableWithoutTheLocalDisk) {
  LogStore& store = *primary_.store;
  const LogPosition first_position = store.put_lease_seconds(1);
  const LogPosition second_position = store.put_lease_seconds(2);
  std::vector<LogPosition> reported_positions;
  for (const LogPosition position : {first_position, second_position}) {
    store.call_when_durable(position, [&, position] { reported_positions.push_back(position); });
  }
  store.set_commit_positions(second_position, first_position);
  store.run_task(StoreTask::kCallbacks);
  EXPECT_LT(store.get_local_durable_position(), first_position);
  EXPECT_EQ(reported_positions, std::vector{first_position});
  store.run_pending_tasks();
  EXPECT_EQ(store.get_durable_position(), second_position);
}

TEST(UncommittedLogTest, WritesWaitForTheStandbysBeyond32Mebibytes) {
  StoreOptions options = make_stepped_options();
  options.log_bytes = 128 << 20;
  options.write_buffer_bytes = 128 << 20;
  options.role = StoreRole::kStandby;
  const auto store = unwrap(LogStore::open(std::make_shared<MemoryDisk>(), options));
  unwrap(store->promote(1));
  const FileId file_id = store->create_file(kRootFileId, "bulk", {}).value().metadata.file_id;
  const std::string block(1 << 20, 'x');
  store->run_pending_tasks();
  store->set_replicated_position(store->get_last_position());
  int write_count = 0;
  for (; write_count < 64 && store->write_file(file_id, 0, block); ++write_count) {
    store->run_pending_tasks();
  }
  EXPECT_EQ(write_count, 32);
  bool is_writable = false;
  store->call_when_writable([&] { is_writable = true; });
  store->set_replicated_position(store->get_last_position());
  store->run_pending_tasks();
  EXPECT_TRUE(is_writable);
}

TEST_F(ReplicaTest, AStandbyThatGetsUnwrittenMutationsCanTakeOver) {
  RandomWorkload workload{1};
  for (int count = 0; count < 3000; ++count) {
    workload.mutate(*primary_.store);
    while (standby_.store->get_last_cursor() != primary_.store->get_last_cursor()) {
      const LogBatch batch = unwrap(primary_.store->read_batch(standby_.store->get_last_cursor()));
      ASSERT_LT(primary_.store->get_local_durable_position(), batch.last.position);
      if (const auto appended = standby_.store->append_batch(batch.bytes); !appended) {
        ASSERT_EQ(appended.error().kind, IoErrorKind::kWouldBlock);
        standby_.store->run_pending_tasks();
      }
    }
    workload.run_random_tasks(*primary_.store);
    workload.run_random_tasks(*standby_.store);
  }
  primary_.store->run_pending_tasks();
  EXPECT_EQ(get_error(standby_.store->create_file(kRootFileId, "new", {})), StoreError::kIo);
  EXPECT_EQ(get_error_kind(standby_.store->promote(1)), IoErrorKind::kInvalid);
  unwrap(standby_.store->promote(5));
  standby_.store->run_pending_tasks();
  standby_.open_store();
  EXPECT_EQ(get_epoch(standby_.store->get_last_position()), 5);
  EXPECT_EQ(standby_.store->get_store_id(), primary_.store->get_store_id());
  EXPECT_EQ(describe_store(*standby_.store), describe_store(*primary_.store));
}

/// The primary logs `uncommitted_count` mutations that the standby misses, and the standby takes
/// over. Returns the position at which their logs fork.
LogPosition fork_logs(Node& primary, Node& standby, uint64_t seed, int uncommitted_count) {
  RandomWorkload workload{seed};
  for (int count = 0; count < 200; ++count) {
    workload.mutate(*primary.store);
    catch_up(primary, standby);
    primary.store->set_replicated_position(standby.store->get_local_durable_position());
  }
  const LogPosition fork_position = standby.store->get_last_position();
  primary.store->put_lease_seconds(7);
  for (int count = 0; count < uncommitted_count; ++count) {
    workload.mutate(*primary.store);
    workload.run_random_tasks(*primary.store);
  }
  primary.store->run_pending_tasks();
  unwrap(standby.store->promote(2));
  standby.store->put_lease_seconds(8);
  EXPECT_EQ(standby.store->find_fork_position(primary.store->get_last_position()), fork_position);
  EXPECT_EQ(standby.store->find_fork_position(fork_position), std::nullopt);
  primary.store.reset();
  primary.disk->crash(seed);
  return fork_position;
}

TEST(RewindTest, EitherRestoresTheForkExactlyOrChangesNothing) {
  int rewound_count = 0;
  constexpr int kSeedCount = 60;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    Node primary{1};
    Node standby{2};
    unwrap(primary.store->promote(1));
    copy_snapshot(primary, standby);
    const LogPosition fork_position = fork_logs(primary, standby, seed, seed * seed / 3);
    primary.open_store();
    primary.store->run_pending_tasks();
    const auto diverged_contents = describe_store(*primary.store);
    primary.store.reset();

    const IoResult<> result = rewind_store(*primary.disk, fork_position, primary.options);
    primary.disk->crash(seed);
    primary.open_store();
    if (result) {
      ++rewound_count;
      catch_up(standby, primary);
      EXPECT_EQ(describe_store(*primary.store), describe_store(*standby.store));
    } else {
      EXPECT_EQ(result.error().kind, IoErrorKind::kNotInLog);
      EXPECT_EQ(describe_store(*primary.store), diverged_contents);
    }
  }
  EXPECT_GE(rewound_count, 5);
  EXPECT_LE(rewound_count, kSeedCount - 5);
}

TEST_F(ReplicaTest, RejectsDamagedRepeatedAndSkippedBatches) {
  std::vector<std::string> batches;
  for (const char* name : {"first", "second"}) {
    const LogCursor cursor = primary_.store->get_last_cursor();
    create_file(*primary_.store, name);
    batches.emplace_back(unwrap(primary_.store->read_batch(cursor)).bytes);
  }
  std::string damaged_batch = batches[0];
  damaged_batch.back() ^= 1;
  EXPECT_EQ(get_error_kind(standby_.store->append_batch(damaged_batch)), IoErrorKind::kNotInLog);
  EXPECT_EQ(get_error_kind(standby_.store->append_batch(batches[1])), IoErrorKind::kNotInLog);
  unwrap(standby_.store->append_batch(batches[0] + batches[1]));
  EXPECT_EQ(get_error_kind(standby_.store->append_batch(batches[1])), IoErrorKind::kNotInLog);
  EXPECT_EQ(describe_store(*standby_.store), describe_store(*primary_.store));
}

TEST_F(ReplicaTest, CatchesUpFromTheLogUntilItIsOverwritten) {
  const FileId file_id = create_file(*primary_.store, "ledger");
  fill_file(*primary_.store, file_id, 640 << 10, 'a');
  ASSERT_GT(primary_.store->get_statistics().checkpoint_count, 0);
  catch_up(primary_, standby_);
  EXPECT_EQ(describe_store(*standby_.store), describe_store(*primary_.store));
  fill_file(*primary_.store, file_id, 1 << 20, 'b');
  EXPECT_EQ(get_error_kind(primary_.store->read_batch(standby_.store->get_last_cursor())),
            IoErrorKind::kNotInLog);
}

TEST_F(ReplicaTest, CatchesUpFromBeforeTheCheckpointOfAReopenedStore) {
  const FileId file_id = create_file(*primary_.store, "ledger");
  for (uint64_t epoch = 2; epoch < 6; ++epoch) {
    fill_file(*primary_.store, file_id, 640 << 10, static_cast<char>('a' + epoch));
    unwrap(primary_.store->write_checkpoint());
    primary_.open_store();
    unwrap(primary_.store->promote(epoch));
    catch_up(primary_, standby_);
    ASSERT_EQ(describe_store(*standby_.store), describe_store(*primary_.store));
  }
  fill_file(*primary_.store, file_id, 1 << 20, 'z');
  primary_.open_store();
  EXPECT_EQ(get_error_kind(primary_.store->read_batch(standby_.store->get_last_cursor())),
            IoErrorKind::kNotInLog);
}

TEST_F(ReplicaTest, ADivergedNodeReceivesOnlyTheFilesThatDiffer) {
  const FileId ledger_id = create_file(*primary_.store, "ledger");
  fill_file(*primary_.store, create_file(*primary_.store, "archive"), 512 << 10, 'a');
  catch_up(primary_, standby_);
  // The old primary's last mutations reach only its own disk.
  primary_.store->write_file(ledger_id, 100, "unacknowledged").value();
  const FileId lost_id = create_file(*primary_.store, "lost");
  primary_.store->write_file(lost_id, 0, "unacknowledged").value();
  unwrap(primary_.store->write_checkpoint());

  Node& successor = standby_;
  unwrap(successor.store->promote(2));
  ASSERT_EQ(create_file(*successor.store, "new"), lost_id);
  successor.store->write_file(lost_id, 50, "record").value();
  successor.store->write_file(ledger_id, 200, "record").value();
  successor.store->set_replicated_position(successor.store->get_last_position());
  successor.store->run_pending_tasks();
  EXPECT_EQ(get_error_kind(successor.store->read_batch(primary_.store->get_last_cursor())),
            IoErrorKind::kNotInLog);
  EXPECT_LT(copy_snapshot(successor, primary_), 3 * kBlockSize);
  EXPECT_EQ(primary_.store->get_last_cursor(), successor.store->get_last_cursor());
  EXPECT_EQ(describe_store(*primary_.store), describe_store(*successor.store));
}

TEST_F(ReplicaTest, ASnapshotUnderLoadEqualsTheSourceAtItsCursor) {
  RandomWorkload workload{7};
  LogStore& source = *primary_.store;
  FileId padding_id = 0;
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    // A new large file splits the snapshot, so that mutations fall between its chunks.
    std::ignore = source.remove_entry(kRootFileId, "padding");
    source.delete_orphan(padding_id);
    padding_id = create_file(source, "padding");
    fill_file(source, padding_id, 1200 << 10, 'p');
    source.update_metadata(padding_id, {.mode = 0600}).value();
    const auto mutate_source = [&] {
      for (int count = 0; count < 60; ++count) {
        workload.mutate(source);
        workload.run_random_tasks(source);
      }
    };
    mutate_source();
    copy_snapshot(primary_, standby_, mutate_source);
    // A standby that was inexact at its cursor would stay so in the files that the log skips.
    catch_up(primary_, standby_);
    ASSERT_EQ(describe_store(*standby_.store), describe_store(source));
  }
}

TEST_F(ReplicaTest, AnInterruptedInstallationCannotBeOpenedAndCanBeRepeated) {
  fill_file(*primary_.store, create_file(*primary_.store, "ledger"), 3 << 20, 'a');
  standby_.store.reset();
  {
    const auto installer = unwrap(SnapshotInstaller::create(standby_.disk, standby_.options));
    const auto reader = unwrap(primary_.store->create_snapshot(installer->get_manifest()));
    ASSERT_FALSE(unwrap(installer->install_chunk(unwrap(reader->read_chunk()))));
    std::string chunk = unwrap(reader->read_chunk());
    chunk[chunk.size() / 2] ^= 1;
    EXPECT_EQ(get_error_kind(installer->install_chunk(chunk)), IoErrorKind::kCorrupt);
    EXPECT_EQ(get_error_kind(installer->install_chunk(unwrap(reader->read_chunk()))),
              IoErrorKind::kCorrupt);
  }
  standby_.disk->crash(1);
  EXPECT_EQ(get_error_kind(LogStore::open(standby_.disk, standby_.options)),
            IoErrorKind::kIncompleteSnapshot);
  copy_snapshot(primary_, standby_);
  EXPECT_EQ(describe_store(*standby_.store), describe_store(*primary_.store));
}

}  // namespace
}  // namespace rangefs
