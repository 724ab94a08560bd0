#include "storage/block_workload.h"
#include "storage/epoch_history.h"
#include "storage/replica_node.h"

namespace rangefs {
namespace {

/// Installs up to `chunk_count` chunks. With `loses_power`, the installer cannot save its progress.
/// Returns the bytes sent, and leaves the target's store closed unless the copy is complete.
uint64_t copy_chunks(Node& source, Node& target, uint64_t chunk_count, bool loses_power = false,
                     bool keeps_previous_store = false) {
  target.store.reset();
  auto installer = unwrap(SnapshotInstaller::create(target.disk, target.options));
  if (keeps_previous_store) installer->keep_previous_store();
  const auto reader = unwrap(source.store->create_snapshot(installer->get_manifest()));
  bool is_complete = false;
  for (; chunk_count > 0 && !is_complete; --chunk_count) {
    is_complete = unwrap(installer->install_chunk(unwrap(reader->read_chunk())));
  }
  if (loses_power) target.disk->fail_after_operations(0);
  installer.reset();
  target.disk->crash(chunk_count);
  if (is_complete) target.open_store();
  return reader->get_progress().byte_count;
}

void promote_node(Node& node, uint64_t epoch) {
  unwrap(node.store->promote(epoch));
  node.store->set_replicated_position(UINT64_MAX);
}

TEST(RolledBackGroupTest, AReplicaOfAnOverlappingHistoryBecomesExact) {
  // With these seeds, an epoch starts at consecutive indexes.
  for (const auto& [source_seed, target_seed] : {std::pair{225779, 73311}, {73311, 225779}}) {
    Node source{1};
    Node target{2};
    promote_node(source, 1);
    const FileId file_id = create_file(*source.store, "ledger");
    write_blocking(*source.store, file_id, 0, std::string(3 * kBlockSize, 'a'));
    copy_snapshot(source, target);
    const auto run_second_epoch = [&](Node& node, uint64_t seed, uint64_t offset, int write_count) {
      node.options.random_seed = seed;
      node.open_store();
      promote_node(node, 2);
      write_blocking(*node.store, file_id, offset, "early");
      while (write_count-- > 0) write_blocking(*node.store, file_id, 2 * kBlockSize, "late");
      node.store->run_pending_tasks();
    };
    run_second_epoch(source, source_seed, 0, 10);
    run_second_epoch(target, target_seed, kBlockSize, 3);
    ASSERT_TRUE(unwrap(source.store->open_view())->has_ancestor(target.store->get_last_position()));
    copy_snapshot(source, target);
    EXPECT_TRUE(read_all(*target.store, file_id) == read_all(*source.store, file_id));
  }
}

TEST(EpochIdTest, IsReplicatedAndSurvivesACheckpointAndASnapshot) {
  Node source{1};
  Node target{2};
  promote_node(source, 1);
  const auto [id, position] = source.store->record_epoch_id();
  EXPECT_EQ(source.store->record_epoch_id().first, id);
  unwrap(source.store->write_checkpoint());
  source.open_store();
  copy_snapshot(source, target);
  EXPECT_EQ(target.store->find_ancestry({id, position}), Ancestry::kAncestor);

  // Both continue alone.
  for (Node* node : {&source, &target}) promote_node(*node, 2);
  EXPECT_FALSE(have_diverged(source.store->list_epoch_ids(), target.store->list_epoch_ids()));
  const EpochId source_id = source.store->record_epoch_id().first;
  target.store->record_epoch_id();
  EXPECT_EQ(target.store->find_ancestry({source_id}), Ancestry::kDiverged);
  EXPECT_EQ(target.store->find_ancestry({id, position}), Ancestry::kAncestor);
  EXPECT_EQ(target.store->find_ancestry({id, position + 1}), Ancestry::kDiverged);
  EXPECT_TRUE(have_diverged(source.store->list_epoch_ids(), target.store->list_epoch_ids()));
}

TEST(EpochIdTest, OnlyTheLatestAreKept) {
  Node node{1};
  for (uint64_t epoch = 1; epoch <= EpochId::kMaxCount + 2; ++epoch) {
    promote_node(node, epoch);
    node.store->record_epoch_id();
    unwrap(node.store->write_checkpoint());
    node.open_store();
  }
  const std::vector<EpochId> ids = node.store->list_epoch_ids();
  EXPECT_EQ(ids.size(), EpochId::kMaxCount);
  EXPECT_EQ(ids.front().epoch, 3);
  EXPECT_EQ(node.store->find_ancestry({EpochId{2, {2}}, ids.front().previous_end}),
            Ancestry::kEvicted);
}

TEST(EpochIdTest, FailedStartsDoNotHideARollback) {
  Node node{1};
  promote_node(node, 1);
  const auto [id, position] = node.store->record_epoch_id();
  for (uint64_t epoch = 2; epoch <= EpochId::kMaxCount + 4; ++epoch) {
    unwrap(node.store->write_checkpoint());
    node.open_store();
    promote_node(node, epoch);
    node.store->record_failed_start();
  }
  EXPECT_EQ(node.store->list_epoch_ids().size(), 3);
  EXPECT_EQ(node.store->find_ancestry({id, position}), Ancestry::kAncestor);
  EXPECT_EQ(node.store->find_ancestry({id, position + 1}), Ancestry::kDiverged);
}

TEST(EpochIdTest, FindsTheAncestryOfAPoint) {
  const auto make_position = [](uint64_t epoch, uint64_t index) {
    return (epoch << kEpochShift) + index;
  };
  // Epochs 1 and 4 have no ID, and the end of epoch 3 is forgotten.
  const std::vector<EpochId> ids = {{2, {2}, make_position(1, 10)},
                                    {3, {3}, make_position(2, 20)},
                                    {5, {5}, make_position(4, 40)}};
  const struct {
    const char* name;
    HistoryPoint point;
    Ancestry expected;
  } test_cases[] = {
      {"no ID", {{}, make_position(1, 10)}, Ancestry::kUnknown},
      {"no ID, past the end", {{}, make_position(1, 11)}, Ancestry::kDiverged},
      {"unread ID", {{}, make_position(2, 5)}, Ancestry::kUnknown},
      {"ID before the first", {EpochId{1, {1}}, make_position(1, 5)}, Ancestry::kDiverged},
      {"at the end", {ids[0], make_position(2, 20)}, Ancestry::kAncestor},
      {"past the end", {ids[0], make_position(2, 21)}, Ancestry::kDiverged},
      {"another run", {EpochId{2, {9}}, make_position(2, 5)}, Ancestry::kDiverged},
      {"no position", {ids[0]}, Ancestry::kUnknown},
      {"forgotten end", {ids[1], make_position(3, 5)}, Ancestry::kUnknown},
      {"absent ID", {EpochId{4, {3}}, make_position(4, 5)}, Ancestry::kDiverged},
      {"last position", {ids[2], make_position(5, 50)}, Ancestry::kAncestor},
      {"past the last position", {ids[2], make_position(5, 51)}, Ancestry::kDiverged},
  };
  for (const auto& [name, point, expected] : test_cases) {
    EXPECT_EQ(find_ancestry(point, ids, make_position(5, 50)), expected) << name;
  }
}

TEST(RandomReplicaCopyTest, StaleDivergedAndInterruptedReplicasBecomeExact) {
  for (uint64_t seed = 1; seed <= get_seed_count(8) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    std::array<Node, 2> nodes{Node{1}, Node{2}};
    StoreModel model;
    promote_node(nodes[0], 1);
    for (uint64_t epoch = 2; epoch < 7 && !HasFailure(); ++epoch) {
      auto& [source, target] = nodes;
      const ModelFiles old_files = model.files;
      for (uint64_t count = workload.draw(4); count > 0; --count) {
        workload.run_mutations(*source.store, model, workload.draw(150));
        copy_chunks(source, target, 1 + workload.draw(2), workload.draw(4) == 0);
      }
      workload.run_mutations(*source.store, model, workload.draw(60));
      copy_chunks(source, target, UINT64_MAX);
      ASSERT_EQ(target.store->get_last_cursor(), source.store->get_last_cursor());
      model.expect_store(*target.store);
      for (const auto& [file_id, old_file] : old_files) {
        if (!model.files.contains(file_id)) continue;
        expect_changed_ranges(*target.store->list_changed_ranges(file_id, old_file.change, 1000),
                              old_file, model.files[file_id]);
      }

      // The old primary checkpoints mutations that its successor never gets.
      StoreModel lost_model = model;
      workload.run_mutations(*source.store, lost_model, workload.draw(2) * workload.draw(40));
      unwrap(source.store->write_checkpoint());
      promote_node(target, epoch);
      std::swap(source, target);
    }
  }
}

TEST(RandomReplicaCopyTest, AKeptStoreSurvivesEveryInterruption) {
  uint64_t interruption_count = 0;
  for (uint64_t seed = 1; seed <= get_seed_count(4) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    std::array<Node, 2> nodes{Node{1}, Node{2}};
    StoreModel model;
    promote_node(nodes[0], 1);
    copy_chunks(nodes[0], nodes[1], UINT64_MAX);
    for (uint64_t epoch = 2; epoch < 7 && !HasFailure(); ++epoch) {
      auto& [source, target] = nodes;
      catch_up(source, target);
      StoreModel previous_model = model;
      const LogCursor previous_cursor = target.store->get_last_cursor();
      workload.run_mutations(*source.store, model, workload.draw(200));
      for (uint64_t chunk_count = 1;; ++chunk_count) {
        copy_chunks(source, target, chunk_count, workload.draw(2) == 0, true);
        if (target.store) break;
        ++interruption_count;
        target.open_store();
        ASSERT_EQ(target.store->get_last_cursor(), previous_cursor);
        previous_model.expect_store(*target.store);
      }
      ASSERT_EQ(target.store->get_last_cursor(), source.store->get_last_cursor());
      model.expect_store(*target.store);
      EXPECT_TRUE(unwrap(target.store->check_allocation()).empty());
      source.store->run_pending_tasks();
      source.open_store();
      promote_node(target, epoch);
      std::swap(source, target);
    }
  }
  EXPECT_GT(interruption_count, 0);
}

class ReplicaCopyTest : public testing::Test {
 protected:
  static constexpr uint64_t kFileSize = 8 << 20;

  ReplicaCopyTest() {
    promote_node(source_, 1);
    file_id_ = create_file(*source_.store, "ledger");
    for (uint64_t offset = 0; offset < kFileSize; offset += 32768) {
      write_data(offset, std::string(32768, 'a'));
    }
  }

  void write_data(uint64_t offset, std::string_view data) {
    source_.store->write_file(file_id_, offset, data).value();
    source_.store->run_pending_tasks();
  }

  void expect_equal_data() {
    EXPECT_TRUE(read_all(*target_.store, file_id_) == read_all(*source_.store, file_id_));
  }

  Node source_{1};
  Node target_{2};
  FileId file_id_ = 0;
};

TEST_F(ReplicaCopyTest, AReturningReplicaReceivesOnlyTheChangedBlocks) {
  copy_chunks(source_, target_, UINT64_MAX);
  source_.store->create_named_snapshot("close").value();
  for (uint64_t index = 0; index < 500; ++index) write_data(index % 10 * 800'000, "changed");
  ASSERT_EQ(get_error_kind(source_.store->read_batch(target_.store->get_last_cursor())),
            IoErrorKind::kNotInLog);
  EXPECT_LT(copy_chunks(source_, target_, UINT64_MAX), 11 * kBlockSize);
  expect_equal_data();
  std::string data(1, '?');
  unwrap(unwrap(target_.store->open_view("close"))->read_file_blocking(file_id_, 0, data));
  EXPECT_EQ(data, "a");
}

TEST_F(ReplicaCopyTest, AnInterruptedCopyResumesInsideAFileThatHasChanged) {
  const uint64_t first_size = copy_chunks(source_, target_, 5);
  write_data(0, "changed");
  EXPECT_LT(first_size + copy_chunks(source_, target_, UINT64_MAX), kFileSize + 4 * kBlockSize);
  expect_equal_data();
}

TEST_F(ReplicaCopyTest, APowerLossAtAnyDiskOperationLeavesTheKeptStoreOrTheNewOne) {
  copy_chunks(source_, target_, UINT64_MAX);
  write_data(0, "only in the log");
  catch_up(source_, target_);
  const std::string previous_data = read_all(*target_.store, file_id_);
  for (uint64_t offset = 0; offset < kFileSize / 4; offset += 32768) {
    write_data(offset, std::string(32768, 'b'));
  }
  for (uint64_t operation_count = 0;
       target_.store->get_last_cursor() != source_.store->get_last_cursor(); ++operation_count) {
    ASSERT_LT(operation_count, 1000);
    ASSERT_TRUE(read_all(*target_.store, file_id_) == previous_data);
    target_.store.reset();
    auto installer = unwrap(SnapshotInstaller::create(target_.disk, target_.options));
    installer->keep_previous_store();
    const auto reader = unwrap(source_.store->create_snapshot(installer->get_manifest()));
    target_.disk->fail_after_operations(operation_count);
    while (!installer->install_chunk(unwrap(reader->read_chunk())).value_or(true)) {
    }
    installer.reset();
    target_.disk->crash(operation_count);
    target_.open_store();
  }
  expect_equal_data();
}

TEST_F(ReplicaCopyTest, WritesThatOverrunTheLogDoNotFailACopy) {
  const LogCursor cursor = source_.store->get_last_cursor();
  copy_snapshot(source_, target_, [&] {
    for (int count = 0; count < 8; ++count) write_data(kFileSize - 32768, std::string(32768, 'b'));
  });
  EXPECT_EQ(target_.store->get_last_cursor(), cursor);
  EXPECT_TRUE(read_all(*target_.store, file_id_) == std::string(kFileSize, 'a'));
}

}  // namespace
}  // namespace rangefs
