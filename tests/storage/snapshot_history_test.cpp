// Many snapshots, whose old versions are in the history files.

#include "storage/block_workload.h"
#include "storage/replica_node.h"
#include "support/files.h"
#include "support/wait.h"

namespace rangefs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// Changes a few blocks of a file with several index nodes.
void write_records(LogStore& store, StoreModel& model, FileId file_id, std::mt19937_64& random) {
  ModelFile& file = model.files[file_id];
  for (uint64_t count = 1 + random() % 6; count > 0; --count) {
    const uint64_t offset = random() % 60 * 20 * kBlockSize;
    std::string data = std::to_string(random());
    data.resize(kBlockSize);
    write_blocking(store, file_id, offset, data);
    file.put_bytes(offset, offset + data.size(), data);
    file.size = std::max(file.size, offset + data.size());
  }
}

void create_snapshot(LogStore& store, StoreModel& model) {
  const std::string name = std::to_string(store.get_last_position());
  store.create_named_snapshot(name).value();
  model.snapshots[name] = model.files;
}

void delete_random_snapshot(LogStore& store, StoreModel& model, std::mt19937_64& random) {
  const auto snapshot = std::next(model.snapshots.begin(), random() % model.snapshots.size());
  store.delete_named_snapshot(snapshot->first).value();
  model.snapshots.erase(snapshot);
}

class SnapshotHistoryTest : public SteppedStoreTest {
 protected:
  void create_snapshots(size_t count) {
    for (; count > 0; --count) {
      write_records(*store_, model_, file_id_, random_);
      create_snapshot(*store_, model_);
      store_->run_pending_tasks();
    }
  }

  uint64_t count_reads_of_updates() {
    const uint64_t read_count = disk_->get_read_count();
    for (int count = 0; count < 40; ++count) {
      write_records(*store_, model_, file_id_, random_);
      unwrap(store_->write_checkpoint());
    }
    return disk_->get_read_count() - read_count;
  }

  FileId file_id_ = create_file(*store_, "ledger");
  StoreModel model_;
  std::mt19937_64 random_{1};
};

TEST_F(SnapshotHistoryTest, TheMostSnapshotsAddNoWorkToUpdatesCheckpointsOrAStart) {
  count_reads_of_updates();
  const uint64_t read_count = count_reads_of_updates();
  create_snapshots(LogStore::kMaxSnapshotCount);
  EXPECT_LT(count_reads_of_updates(), 2 * read_count);
  // Until the records are replaced by a full one.
  for (uint64_t size = 0; disk_->get_checkpoint_bytes() > size;
       unwrap(store_->write_checkpoint())) {
    size = disk_->get_checkpoint_bytes();
  }
  EXPECT_LT(disk_->get_checkpoint_bytes(), 100 * LogStore::kMaxSnapshotCount);
  const uint64_t start_read_count = disk_->get_read_count();
  restart_after_power_loss();
  EXPECT_EQ(disk_->get_read_count(), start_read_count);
  model_.expect_store(*store_);
}

TEST_F(SnapshotHistoryTest, UpdatesFreeTheirNodesWithoutReadingTheHistory) {
  // The only change of the first leaf precedes the snapshot, and enters the tree after it.
  const auto write_blocks = [&](uint64_t first_index, uint64_t count) {
    for (uint64_t index = first_index; index < first_index + count; ++index) {
      store_->write_file(file_id_, index * kBlockSize, "record").value();
      store_->run_pending_tasks();
    }
  };
  for (int index = 0; index < 4; ++index) {
    write_blocks(index, 1);
    create_snapshot(*store_, model_);
  }
  write_blocks(200, 40);
  const uint64_t history_offset = disk_->find_blocks("", true).back();
  std::string history(kBlockSize, '\0');
  unwrap(disk_->read_blocks(history_offset, history, ReadMode::kBlocking));
  disk_->replace_block(history_offset, std::string(kBlockSize, '#'));
  write_blocks(0, 40);
  disk_->replace_block(history_offset, history);
  EXPECT_THAT(unwrap(store_->check_allocation()), IsEmpty());
}

TEST_F(SnapshotHistoryTest, KeepsTheNamesOfALargeDirectoryThatWasDeleted) {
  const FileId directory_id = create_file(*store_, "books", FileType::kDirectory);
  const std::string target(4001, 't');
  FileId link_id = 0;
  for (int index = 0; index < 1500; ++index) {
    link_id =
        store_->create_file(directory_id, std::to_string(index), {FileType::kSymlink, {}, target})
            .value()
            .metadata.file_id;
    store_->run_pending_tasks();
  }
  store_->create_named_snapshot("close").value();
  const auto list_rows = [&] {
    std::vector<std::pair<MetadataKey, std::string>> rows;
    unwrap(unwrap(store_->open_view("close"))
               ->visit_rows([&](const MetadataKey& key, std::string_view value) {
                 rows.emplace_back(key, value);
                 return IoResult<>{};
               }));
    return rows;
  };
  const auto expected_rows = list_rows();
  for (int index = 0; index < 1500; ++index) {
    store_->remove_entry(directory_id, std::to_string(index * 7 % 1500)).value();
    store_->run_pending_tasks();
    if (index % 500 == 0) {
      ASSERT_TRUE(list_rows() == expected_rows);
    }
  }
  store_->remove_entry(kRootFileId, "books").value();
  store_->run_pending_tasks();
  EXPECT_TRUE(list_rows() == expected_rows);
  const auto view = unwrap(store_->open_view("close"));
  EXPECT_EQ(view->list_directory(directory_id, 0, SIZE_MAX).value().size(), 1500);
  EXPECT_EQ(view->read_symlink(link_id), target);
}

TEST_F(SnapshotHistoryTest, ADamagedHistoryFailsOnlyItsSnapshotsUntilTheyAreDeleted) {
  create_snapshots(50);
  for (const uint64_t offset : disk_->find_blocks("", true)) {
    disk_->replace_block(offset, std::string(kBlockSize, '#'));
  }
  unwrap(store_->scrub_data([](uint64_t) {}));
  EXPECT_THAT(store_->describe_damage(store_->list_damage().at(0)),
              HasSubstr("(/ledger) in the history"));
  std::string data(1, '?');
  EXPECT_EQ(get_error_kind(unwrap(store_->open_view(model_.snapshots.begin()->first))
                               ->read_file_blocking(file_id_, 0, data)),
            IoErrorKind::kCorrupt);

  const auto damaged_snapshots = std::exchange(model_.snapshots, {});
  create_snapshots(30);
  for (const auto& [name, files] : damaged_snapshots) store_->delete_named_snapshot(name).value();
  store_->run_pending_tasks();
  unwrap(store_->scrub_data([](uint64_t) {}));
  EXPECT_THAT(store_->list_damage(), IsEmpty());
  EXPECT_THAT(unwrap(store_->check_allocation()), testing::ElementsAre(HasSubstr("are freed")));
  model_.expect_store(*store_);
}

TEST(RandomHistoryTest, LongHistoriesSurviveDeletionsPowerLossAndCopies) {
  for (uint64_t seed = 1; seed <= get_seed_count(3) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    std::mt19937_64 random{seed};
    Node source{seed};
    Node target{seed + 1};
    source.options.role = StoreRole::kStandalone;
    source.options.on_failure = [](const IoError&) {};
    source.open_store();
    StoreModel model;
    const std::array file_ids = {create_file(*source.store, "a"), create_file(*source.store, "b")};
    for (int round = 0; round < 6 && !HasFailure(); ++round) {
      const ModelFiles old_files = model.files;
      auto view = unwrap(source.store->open_view());
      for (int count = 0; count < 40; ++count) {
        for (const FileId file_id : file_ids) write_records(*source.store, model, file_id, random);
        create_snapshot(*source.store, model);
        while (!model.snapshots.empty() && random() % 3 == 0)
          delete_random_snapshot(*source.store, model, random);
        for (const StoreTask task : kStoreTasks) source.store->run_task(task);
        if (count % 4 == 0) source.store->run_pending_tasks();
      }
      if (round > 0) StoreModel::expect_view(*view, old_files);
      view.reset();
      unwrap(source.store->write_checkpoint());
      source.disk->fail_after_operations(random() % 30);
      while (source.store->run_task(StoreTask::kCheckpoint) && source.store->write_checkpoint()) {
      }
      source.store.reset();
      source.disk->crash(random());
      source.open_store();
      workload.run_random_tasks(*source.store);
      copy_snapshot(source, target, [&] { workload.run_random_tasks(*source.store); });
      for (Node* node : {&source, &target}) model.expect_store(*node->store);
    }
  }
}

TEST(ConcurrentHistoryTest, ViewsStayExactWhileVersionsAreArchivedAndErased) {
  const TemporaryDirectory directory;
  const auto store = unwrap(LogStore::open(
      directory.get_path("store"),
      {.log_bytes = 4 << 20, .write_buffer_bytes = 1 << 20, .archive_threshold = 1}));
  std::mt19937_64 random{1};
  StoreModel model;
  const std::array file_ids = {create_file(*store, "a"), create_file(*store, "b")};
  std::array<std::jthread, 3> readers;
  for (size_t step = 0; step < 300; ++step) {
    for (const FileId file_id : file_ids) write_records(*store, model, file_id, random);
    create_snapshot(*store, model);
    const auto snapshot = std::next(model.snapshots.begin(), random() % model.snapshots.size());
    readers[step % readers.size()] =
        std::jthread{[view = unwrap(store->open_view(snapshot->first)), files = snapshot->second] {
          StoreModel::expect_view(*view, files);
        }};
    if (random() % 2 == 0) delete_random_snapshot(*store, model, random);
  }
  readers = {};
  model.expect_store(*store);
  while (!model.snapshots.empty()) delete_random_snapshot(*store, model, random);
  for (const char* name : {"a", "b"}) store->remove_entry(kRootFileId, name).value();
  for (const FileId file_id : file_ids) store->delete_orphan(file_id);
  EXPECT_TRUE(wait_until([&] { return store->get_statistics().pool_used_bytes == 0; }));
}

}  // namespace
}  // namespace rangefs
