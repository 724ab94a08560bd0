#include "storage/store_fixture.h"

namespace rangefs {
namespace {

using SnapshotSpaceTest = SteppedStoreTest;

TEST_F(SnapshotSpaceTest, PredictsWhatADeletionFrees) {
  options_.archive_threshold = 4;
  restart_after_power_loss();
  std::mt19937_64 random{1};
  const std::array file_ids{create_file(*store_, "a"), create_file(*store_, "b"),
                            create_file(*store_, "c")};
  for (int round = 0; round < 8; ++round) {
    if (round > 0) store_->create_named_snapshot(std::to_string(round)).value();
    for (int count = 0; count < 100; ++count) {
      const FileId file_id = file_ids.at(random() % (round % 3 + 1));
      store_->write_file(file_id, random() % 300 * kBlockSize, "record").value();
      store_->run_pending_tasks();
    }
    if (round == 5) store_->update_metadata(file_ids[2], {.size = 0}).value();
  }
  const auto measure_snapshots = [&] {
    auto spaces = unwrap(store_->measure_snapshots([] { return true; }));
    store_->run_pending_tasks();
    return spaces;
  };
  // The blocks of data and index; the statistics include the histories.
  const auto count_used_bytes = [&] {
    for (int count = 0; count < 2; ++count) {
      store_->run_pending_tasks();
      unwrap(store_->write_checkpoint());
    }
    return store_->get_statistics().pool_used_bytes;
  };
  const uint64_t max_history_bytes = 4 * file_ids.size() * kBlockSize;

  const uint64_t unique_bytes = measure_snapshots().at(3).unique_bytes;
  uint64_t used_bytes = count_used_bytes();
  store_->delete_named_snapshot("4").value();
  EXPECT_GT(unique_bytes, 0);
  EXPECT_GE(used_bytes - count_used_bytes(), unique_bytes);
  EXPECT_LE(used_bytes - count_used_bytes(), unique_bytes + max_history_bytes);

  uint64_t held_bytes = 0;
  for (const SnapshotSpace& space : measure_snapshots()) held_bytes += space.held_bytes;
  used_bytes = count_used_bytes();
  for (const NamedSnapshot& snapshot : store_->list_named_snapshots()) {
    store_->delete_named_snapshot(snapshot.name).value();
  }
  EXPECT_GE(used_bytes - count_used_bytes(), held_bytes);
  EXPECT_LE(used_bytes - count_used_bytes(), held_bytes + max_history_bytes);
}

}  // namespace
}  // namespace rangefs
