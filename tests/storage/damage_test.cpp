#include "storage/block_workload.h"
#include "storage/replica_node.h"

namespace rangefs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kRecordCount = 200;

std::string make_record(uint64_t index, std::string_view version = "first") {
  std::string record = fmt::format("<{} record {}>", version, index);
  record.resize(kBlockSize, '.');
  return record;
}

/// A primary with one file of `kRecordCount` records, and a standby that it can use for repairs.
class DamageTest : public testing::Test {
 protected:
  DamageTest() {
    primary_.options.on_damage = [&](const DataDamage&, const std::string& text, bool is_repaired) {
      events_.push_back((is_repaired ? "repaired " : "damaged ") + text);
    };
    primary_.open_store();
    unwrap(get_store().promote(1));
    get_store().set_replicated_position(UINT64_MAX);
    copy_snapshot(primary_, standby_);
    file_id_ = create_file(get_store(), "ledger");
    for (uint64_t index = 0; index < kRecordCount; ++index) write_record(index, "first");
  }

  LogStore& get_store() { return *primary_.store; }
  MemoryDisk& get_disk() { return *primary_.disk; }

  void write_record(uint64_t index, std::string_view version) {
    get_store().write_file(file_id_, index * kBlockSize, make_record(index, version)).value();
    catch_up(primary_, standby_);
  }

  uint64_t find_record(uint64_t index) { return get_disk().find_blocks(make_record(index)).at(0); }
  void damage_record(uint64_t index) { get_disk().replace_block(find_record(index), noise_); }
  void damage_index_nodes() {
    const std::vector<uint64_t> record_offsets = get_disk().find_blocks(" record ");
    for (const uint64_t offset : get_disk().find_blocks("")) {
      if (std::ranges::count(record_offsets, offset) == 0) get_disk().replace_block(offset, noise_);
    }
  }

  /// Leaves 30 snapshots, each with one more record in its second version, in a damaged history.
  void create_damaged_history() {
    for (uint64_t index = 0; index < 30; ++index) {
      get_store().create_named_snapshot(std::to_string(index)).value();
      write_record(index, "second");
    }
    for (const uint64_t offset : get_disk().find_blocks("", true)) {
      get_disk().replace_block(offset, noise_);
    }
  }

  IoResult<std::string> read_view_record(const StoreView& view, uint64_t index) const {
    std::string data(kBlockSize, '?');
    return view.read_file_blocking(file_id_, index * kBlockSize, data).map([&] { return data; });
  }

  void use_standby_for_repairs() {
    get_store().set_repair_source([&](std::string_view request, size_t&) {
      return standby_.store->read_repair_data(request);
    });
  }

  /// Reads as a server does.
  StoreResult<std::string> read_record(uint64_t index) {
    std::string data(kBlockSize, '?');
    auto outcome = get_store().read_file(file_id_, index * kBlockSize, data);
    if (get_error(outcome) == StoreError::kWouldBlock) {
      bool has_failed = false;
      get_store().prefetch_range(file_id_, index * kBlockSize, data.size(),
                                 [&](bool has_load_failed) { has_failed = has_load_failed; });
      get_store().run_task(StoreTask::kPrefetch);
      if (has_failed) return tl::make_unexpected(StoreError::kIo);
      outcome = get_store().read_file(file_id_, index * kBlockSize, data);
    }
    return outcome.map([&](auto) { return data; });
  }

  void scrub_data() {
    unwrap(get_store().scrub_data([](uint64_t) {}));
  }

  Node primary_{1};
  Node standby_{2};
  FileId file_id_ = 0;
  const std::string noise_ = std::string(kBlockSize, '#');
  std::vector<std::string> events_;
};

TEST_F(DamageTest, FlippedZeroedMisplacedAndLostWritesFailOnlyTheirRange) {
  std::string flipped_record = make_record(1);
  flipped_record[4000] ^= 1;
  get_disk().replace_block(find_record(1), flipped_record);
  get_disk().replace_block(find_record(3), std::string(kBlockSize, '\0'));
  get_disk().replace_block(find_record(5), make_record(6));
  get_disk().set_ignores_block_writes(true);
  write_record(7, "second");
  get_disk().set_ignores_block_writes(false);
  for (uint64_t index = 0; index < 9; ++index) {
    EXPECT_EQ(read_record(index), index % 2 == 0 ? StoreResult<std::string>{make_record(index)}
                                                 : tl::make_unexpected(StoreError::kIo));
  }
  EXPECT_THAT(events_, ElementsAre("damaged file 2 (/ledger), bytes 4096 to 8191"));
  EXPECT_EQ(get_store().list_damage().at(0).range, (DataExtent{kBlockSize, 7 * kBlockSize}));
}

TEST_F(DamageTest, TheScrubListsDamageDurablyUntilItIsOverwritten) {
  damage_record(150);
  scrub_data();
  get_store().run_pending_tasks();
  primary_.open_store();
  unwrap(get_store().promote(2));
  ASSERT_EQ(get_store().get_statistics().damaged_file_count, 1);
  EXPECT_EQ(get_store().list_damage().at(0).range, (DataExtent{150 * kBlockSize, kBlockSize}));
  write_record(150, "second");
  scrub_data();
  EXPECT_THAT(get_store().list_damage(), IsEmpty());
}

TEST_F(DamageTest, APartialWriteDoesNotGiveDamageAValidChecksum) {
  damage_record(9);
  get_store().write_file(file_id_, 9 * kBlockSize, "patch").value();
  catch_up(primary_, standby_);
  EXPECT_THAT(events_, ElementsAre(HasSubstr("damaged")));
  EXPECT_EQ(get_error(read_record(9)), StoreError::kIo);
  use_standby_for_repairs();
  EXPECT_EQ(read_record(9), make_record(9).replace(0, 5, "patch"));
}

TEST_F(DamageTest, OverwritingAPartialLastBlockEndsItsDamage) {
  constexpr uint64_t kOffset = (kRecordCount - 1) * kBlockSize;
  get_store().update_metadata(file_id_, {.size = kOffset + 100}).value();
  get_store().run_pending_tasks();
  for (const uint64_t offset :
       get_disk().find_blocks(make_record(kRecordCount - 1).substr(0, 99))) {
    get_disk().replace_block(offset, noise_);
  }
  std::string data(100, 'r');
  get_store().write_file(file_id_, kOffset, data.substr(1)).value();
  get_store().run_pending_tasks();
  ASSERT_EQ(get_error(read_record(kRecordCount - 1)), StoreError::kIo);

  // Both writes are in one batch.
  get_store().write_file(file_id_, kOffset, "patch").value();
  get_store().write_file(file_id_, kOffset, data).value();
  get_store().update_metadata(file_id_, {.size = kOffset + kBlockSize}).value();
  get_store().run_pending_tasks();
  data.resize(kBlockSize);
  EXPECT_EQ(read_record(kRecordCount - 1), data);
  scrub_data();
  EXPECT_THAT(get_store().list_damage(), IsEmpty());
}

TEST_F(DamageTest, AReplicaRepairsABlockBeforeTheReadFails) {
  use_standby_for_repairs();
  damage_record(9);
  EXPECT_EQ(read_record(9), make_record(9));
  EXPECT_THAT(events_, ElementsAre(HasSubstr("repaired file 2 (/ledger)")));
  EXPECT_THAT(get_store().list_damage(), IsEmpty());
  EXPECT_EQ(get_store().get_statistics().repaired_bytes, kBlockSize);
}

TEST_F(DamageTest, AReplicaThatIsBehindOrAheadSuppliesNoOtherVersion) {
  use_standby_for_repairs();
  get_store().write_file(file_id_, 9 * kBlockSize, make_record(9, "unreplicated")).value();
  get_store().run_pending_tasks();
  get_disk().replace_block(get_disk().find_blocks("<unreplicated").at(0), noise_);
  get_store().write_file(file_id_, 9 * kBlockSize, "patch").value();
  get_store().run_pending_tasks();
  EXPECT_EQ(get_error(read_record(9)), StoreError::kIo);

  // The standby takes over without the patch, and changes both records.
  damage_record(10);
  unwrap(standby_.store->promote(2));
  for (const uint64_t index : {9, 10}) {
    standby_.store->write_file(file_id_, index * kBlockSize, make_record(index, "second")).value();
  }
  standby_.store->run_pending_tasks();
  EXPECT_EQ(get_error(read_record(9)), StoreError::kIo);
  EXPECT_EQ(get_error(read_record(10)), StoreError::kIo);
}

TEST_F(DamageTest, AReplicaRepairsTheBlocksBelowDamagedIndexNodes) {
  damage_index_nodes();
  EXPECT_EQ(get_error(read_record(0)), StoreError::kIo);
  // These writes replace the damaged nodes.
  for (uint64_t index = 100; index < 140; ++index) write_record(index, "second");
  EXPECT_EQ(get_error(read_record(0)), StoreError::kIo);
  EXPECT_EQ(read_record(100), make_record(100, "second"));

  use_standby_for_repairs();
  scrub_data();
  EXPECT_THAT(get_store().list_damage(), IsEmpty());
  get_store().set_repair_source({});
  EXPECT_TRUE(read_all(get_store(), file_id_) == read_all(*standby_.store, file_id_));
  EXPECT_THAT(unwrap(get_store().check_allocation()), ElementsAre(HasSubstr("are freed")));
  EXPECT_THAT(unwrap(get_store().check_allocation()), IsEmpty());
}

TEST_F(DamageTest, OverwritingAFileEndsTheDamageOfItsIndexPastItsEnd) {
  // The writes of the second pass stay outside the tree.
  for (const uint64_t record_count : {kRecordCount, uint64_t{3}}) {
    SCOPED_TRACE(fmt::format("record_count={}", record_count));
    get_store().update_metadata(file_id_, {.size = record_count * kBlockSize}).value();
    get_store().run_pending_tasks();
    damage_index_nodes();
    scrub_data();
    for (uint64_t index = 0; index < record_count; ++index) write_record(index, "second");
    scrub_data();
    EXPECT_THAT(get_store().list_damage(), IsEmpty());
    get_store().update_metadata(file_id_, {.size = 2 * record_count * kBlockSize}).value();
    EXPECT_EQ(read_record(record_count - 1), make_record(record_count - 1, "second"));
    EXPECT_EQ(read_record(record_count), std::string(kBlockSize, '\0'));
  }
}

TEST_F(DamageTest, ACheckAfterARestartFreesTheDamagedIndexOfATruncatedFile) {
  get_store().run_pending_tasks();
  unwrap(get_store().write_checkpoint());
  damage_index_nodes();
  get_store().update_metadata(file_id_, {.size = 0}).value();
  get_store().run_task(StoreTask::kWriteLog);
  get_store().run_task(StoreTask::kSyncLog);
  primary_.open_store();
  EXPECT_THAT(unwrap(get_store().check_allocation()), ElementsAre(HasSubstr("are freed")));
  EXPECT_THAT(unwrap(get_store().check_allocation()), IsEmpty());
}

TEST_F(DamageTest, AScrubDuringATransientReadErrorLosesNothing) {
  get_disk().inject_failure(DiskOperation::kReadData, IoErrorKind::kIo);
  scrub_data();
  get_disk().clear_failures();
  scrub_data();
  EXPECT_THAT(get_store().list_damage(), IsEmpty());
  EXPECT_TRUE(read_all(get_store(), file_id_) == read_all(*standby_.store, file_id_));
}

TEST_F(DamageTest, ChangesDuringAReadOutageSurviveACheckpointAndARestart) {
  get_disk().inject_failure(DiskOperation::kReadData, IoErrorKind::kIo);
  for (uint64_t index = 0; index < 80; ++index) write_record(index, "second");
  get_store().write_file(file_id_, 100 * kBlockSize + 7, "patch").value();
  get_store().update_metadata(file_id_, {.size = 150 * kBlockSize + 9}).value();
  catch_up(primary_, standby_);
  unwrap(get_store().write_checkpoint());
  get_disk().clear_failures();
  primary_.open_store();
  scrub_data();
  ASSERT_THAT(get_store().list_damage(), IsEmpty());
  EXPECT_TRUE(read_all(get_store(), file_id_) == read_all(*standby_.store, file_id_));
  EXPECT_THAT(unwrap(get_store().check_allocation()), IsEmpty());
}

TEST_F(DamageTest, SmallWritesThatCoverADamagedBlockEndItsDamage) {
  damage_record(9);
  const std::string record = make_record(9, "second");
  for (size_t offset = 0; offset < kBlockSize; offset += 1000) {
    EXPECT_EQ(get_error(read_record(9)), StoreError::kIo);
    get_store().write_file(file_id_, 9 * kBlockSize + offset, record.substr(offset, 1000)).value();
    unwrap(get_store().write_checkpoint());
  }
  EXPECT_EQ(read_record(9), record);
}

TEST_F(DamageTest, AReplicaThatLacksTheLatestPartialWritesSuppliesTheOtherBytes) {
  for (const uint64_t index : {9, 10}) damage_record(index);
  get_store().write_file(file_id_, 9 * kBlockSize, "early").value();
  catch_up(primary_, standby_);
  for (const uint64_t index : {9, 10})
    get_store().write_file(file_id_, index * kBlockSize + 100, "late").value();
  get_store().run_pending_tasks();
  use_standby_for_repairs();
  EXPECT_EQ(read_record(9), make_record(9).replace(0, 5, "early").replace(100, 4, "late"));
  EXPECT_EQ(read_record(10), make_record(10).replace(100, 4, "late"));
}

TEST_F(DamageTest, DamageThatOnlyASnapshotHasIsNamedAndRepaired) {
  get_store().create_named_snapshot("close").value();
  write_record(9, "second");
  damage_record(9);
  scrub_data();
  EXPECT_THAT(events_, ElementsAre(HasSubstr("(/ledger) in the snapshot \"close\"")));
  use_standby_for_repairs();
  std::string data(kBlockSize, '?');
  unwrap(
      unwrap(get_store().open_view("close"))->read_file_blocking(file_id_, 9 * kBlockSize, data));
  EXPECT_EQ(data, make_record(9));
}

TEST_F(DamageTest, DamageIsNeverCopied) {
  damage_record(9);
  Node replica{3};
  copy_snapshot(primary_, replica);
  std::string data(kBlockSize, '?');
  EXPECT_EQ(get_error_kind(replica.store->read_file_blocking(file_id_, 9 * kBlockSize, data)),
            IoErrorKind::kCorrupt);
  EXPECT_EQ(read_range(*replica.store, file_id_, 10 * kBlockSize, kBlockSize), make_record(10));
  replica.store->set_repair_source(
      [&](std::string_view request, size_t&) { return standby_.store->read_repair_data(request); });
  unwrap(replica.store->read_file_blocking(file_id_, 9 * kBlockSize, data));
  EXPECT_EQ(data, make_record(9));
}

TEST_F(DamageTest, ACopyRepairsADamagedHistoryWithOnlyTheChangedBlocks) {
  create_damaged_history();
  use_standby_for_repairs();
  const uint64_t used_bytes = get_store().get_statistics().pool_used_bytes;
  Node replica{3};
  copy_snapshot(primary_, replica);
  EXPECT_THAT(events_, ElementsAre("repaired file 2 (/ledger) in the history of its snapshots"));
  EXPECT_LT(get_store().get_statistics().pool_used_bytes - used_bytes, 100 * kBlockSize);
  const auto view = unwrap(replica.store->open_view("10"));
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    EXPECT_EQ(unwrap(read_view_record(*view, index)),
              make_record(index, index < 10 ? "second" : "first"));
  }
}

TEST_F(DamageTest, AHistoryIsRepairedAroundABlockThatNoReplicaHas) {
  create_damaged_history();
  standby_.disk->replace_block(standby_.disk->find_blocks(make_record(20)).at(0), noise_);
  use_standby_for_repairs();
  const auto view = unwrap(get_store().open_view("10"));
  EXPECT_EQ(unwrap(read_view_record(*view, 19)), make_record(19));
  EXPECT_EQ(get_error_kind(read_view_record(*view, 20)), IoErrorKind::kCorrupt);
}

TEST_F(DamageTest, AHistoryStaysDamagedWhileTheReplicaLacksTheVersionOfAnOpenView) {
  create_damaged_history();
  auto view = unwrap(get_store().open_view("10"));
  get_store().delete_named_snapshot("10").value();
  catch_up(primary_, standby_);
  use_standby_for_repairs();
  EXPECT_EQ(get_error_kind(read_view_record(*view, 19)), IoErrorKind::kCorrupt);
  view.reset();
  scrub_data();
  EXPECT_THAT(get_store().list_damage(), IsEmpty());
}

TEST(RandomDamageTest, AReplicaRepairsHistoriesWhileTheirFilesChange) {
  for (uint64_t seed = 1; seed <= get_seed_count(8) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    Node primary{3};
    Node standby{seed};
    Node replica{5};
    unwrap(primary.store->promote(1));
    primary.store->set_replicated_position(UINT64_MAX);
    copy_snapshot(primary, standby);
    StoreModel model;
    bool is_disturbed = false;
    primary.store->set_repair_source(
        [&](std::string_view request, size_t&) -> IoResult<std::string> {
          if (is_disturbed) {
            // Not all tasks: the scrub would wait for this repair.
            workload.mutate(*primary.store, model);
            unwrap(primary.store->write_checkpoint());
            copy_batches(primary, standby);
          }
          if (is_disturbed && workload.draw(8) == 0)
            return make_io_error(IoErrorKind::kIo, "timeout");
          return standby.store->read_repair_data(request);
        });
    for (int round = 0; round < 3 && !HasFailure(); ++round) {
      for (int count = 0; count < 120; ++count) {
        workload.mutate(*primary.store, model);
        catch_up(primary, standby);
      }
      for (const uint64_t offset : primary.disk->find_blocks("", true)) {
        primary.disk->replace_block(offset, std::string(kBlockSize, '#'));
      }
      is_disturbed = true;
      if (!model.snapshots.empty()) {
        static_cast<void>(unwrap(primary.store->open_view(model.snapshots.begin()->first))
                              ->visit_rows([](auto&&...) { return IoResult<>{}; }));
      }
      is_disturbed = false;
      for (int pass = 0; pass < 2; ++pass) unwrap(primary.store->scrub_data([](uint64_t) {}));
      EXPECT_THAT(primary.store->list_damage(), IsEmpty());
      EXPECT_THAT(unwrap(primary.store->check_allocation()), testing::Each(HasSubstr("are freed")));
      copy_snapshot(primary, replica);
      for (Node* node : {&primary, &replica}) model.expect_store(*node->store);
    }
  }
}

TEST(RandomDamageTest, ReadErrorsThatEndLoseNothing) {
  for (uint64_t seed = 1; seed <= get_seed_count(9) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    const auto disk = std::make_shared<MemoryDisk>();
    auto store = unwrap(LogStore::open(disk, make_stepped_options(seed)));
    StoreModel model;
    for (uint64_t round = 0; round < 3 && !HasFailure(); ++round) {
      workload.run_mutations(*store, model, 60);
      // All reads fail, or random ones, or those of some blocks.
      disk->is_block_unreadable = [&, mode = (seed + round) % 3](uint64_t offset) {
        return mode == 0 || (mode == 1 ? workload.draw(10) < 7 : offset / kBlockSize % 3 == 0);
      };
      workload.run_mutations(*store, model, 60);
      unwrap(store->write_checkpoint());
      disk->is_block_unreadable = nullptr;
      if (workload.draw(2) == 0) {
        store.reset();
        disk->crash(seed);
        store = unwrap(LogStore::open(disk, make_stepped_options(seed)));
      }
      workload.run_mutations(*store, model, workload.draw(20));
      // The blocks below a node that was unreadable when it was deleted stay allocated.
      EXPECT_THAT(unwrap(store->check_allocation()), testing::Each(HasSubstr("are freed")));
      unwrap(store->scrub_data([](uint64_t) {}));
      ASSERT_THAT(store->list_damage(), IsEmpty());
      model.expect_store(*store);
    }
    for (const auto& [name, files] : model.snapshots) store->delete_named_snapshot(name).value();
    for (const auto& [file_id, file] : model.files) {
      store->remove_entry(kRootFileId, store->list_paths(file_id).at(0).substr(1)).value();
      store->delete_orphan(file_id);
    }
    // A postponed sweep waits for a few idle steps.
    for (int count = 0; count < 8; ++count) store->run_pending_tasks();
    // A restored block stays allocated if an archived version has its own copy of it.
    EXPECT_THAT(unwrap(store->check_allocation()), testing::Each(HasSubstr("are freed")));
    unwrap(store->write_checkpoint());
    EXPECT_EQ(store->get_statistics().pool_used_bytes, 0);
  }
}

TEST(RandomDamageTest, AReplicaRepairsAnyBlocksOfThePool) {
  for (uint64_t seed = 1; seed <= get_seed_count(8) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    BlockWorkload workload{seed};
    Node primary{1};
    Node standby{2};
    unwrap(primary.store->promote(1));
    copy_snapshot(primary, standby);
    primary.store->set_repair_source([&](std::string_view request, size_t&) {
      return standby.store->read_repair_data(request);
    });
    StoreModel model;
    for (int count = 1; count <= 200; ++count) {
      workload.mutate(*primary.store, model);
      catch_up(primary, standby);
      const std::vector<uint64_t> offsets = primary.disk->find_blocks("");
      if (!offsets.empty() && workload.draw(2) == 0) {
        primary.disk->replace_block(offsets[workload.draw(offsets.size())],
                                    std::string(kBlockSize, '#'));
      }
    }
    for (int pass = 0; pass < 2; ++pass) unwrap(primary.store->scrub_data([](uint64_t) {}));
    EXPECT_THAT(primary.store->list_damage(), IsEmpty());
    primary.store->set_repair_source({});
    unwrap(primary.store->check_allocation());
    model.expect_store(*primary.store);
  }
}

}  // namespace
}  // namespace rangefs
