#include <gmock/gmock.h>

#include "storage/checkpoint/recovery.h"
#include "storage/file_io.h"
#include "storage/legacy_rows.h"
#include "storage/log/log_file.h"
#include "storage/replica_node.h"
#include "storage/snapshot/replica_format.h"

namespace rangefs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// Its low byte is that of kFiles.
constexpr MetadataKey kUnknownKey{MetadataTable{259}, 1};

template <typename T>
void expect_unknown_table_error(const IoResult<T>& result) {
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().kind, IoErrorKind::kInvalid);
  EXPECT_THAT(result.error().message, HasSubstr("table=259"));
}

/// A mutation that follows `previous`, with a known row and then one of the unknown table.
std::string encode_unknown_mutation(const LogCursor& previous) {
  OperationWriter operations;
  operations.put_value(kLeaseSecondsKey, uint32_t{7});
  operations.put_row(kUnknownKey, "value");
  std::string bytes(kMutationHeaderSize + operations.get_bytes().size(), '\0');
  encode_mutation(previous, previous.position + 1, operations.get_bytes(), bytes.data());
  return bytes;
}

using RecordTableTest = SteppedStoreTest;

TEST_F(RecordTableTest, TablesAreSeparateAndAParentOwnsItsChildren) {
  store_->put_row({2, 7}, ClientFileRow{1});
  for (const uint64_t id : {2, 1}) {
    store_->put_row({id}, ClientRow{.owner = std::to_string(id)});
    store_->put_row({id, 8}, ClientFileRow{1});
    store_->put_row({id, 8}, ClientFileRow{3});
    store_->put_row({id}, LastPathRow{"/path"});
  }
  store_->put_row({2}, ClientRow{.owner = "renamed"});
  store_->erase_row<ClientRow>({1});
  commit_log();
  restart_after_power_loss();
  EXPECT_THAT(store_->list_rows<LastPathRow>(), SizeIs(2));
  EXPECT_FALSE(store_->find_row<ClientRow>({1}));
  EXPECT_EQ(store_->find_row<ClientRow>({2}).value_or(ClientRow{}).owner, "renamed");
  const auto files = store_->list_rows<ClientFileRow>();
  ASSERT_THAT(files, SizeIs(1));
  EXPECT_EQ(files[0].key, (RowKey{2, 8}));
  EXPECT_EQ(files[0].row.access, 3);
}

TEST_F(RecordTableTest, RefusesACheckpointWithAnUnknownTable) {
  store_.reset();
  const auto state = unwrap(load_applied_state(*disk_, options_));
  state->rows.put_version({kUnknownKey}, {0, "value"});
  unwrap(state->write_checkpoint());
  expect_unknown_table_error(LogStore::open(disk_, options_));
  // Unlike a corrupt store, it is not replaced by a copy.
  expect_unknown_table_error(SnapshotInstaller::create(disk_, options_));
}

TEST_F(RecordTableTest, RefusesALogWithAnUnknownTable) {
  unwrap(store_->write_checkpoint());
  store_.reset();
  const LogAnchor anchor = unwrap(load_applied_state(*disk_, options_))->header.anchor;
  const std::string payload = encode_unknown_mutation(anchor.cursor);
  const Frame frame{.data = allocate_aligned_buffer(kBlockSize),
                    .payload_size = payload.size(),
                    .log_offset = anchor.log_offset,
                    .previous = anchor.cursor,
                    .last = verify_mutations(payload, anchor.cursor).value_or(LogCursor{})};
  payload.copy(frame.data.get() + Frame::kHeaderSize, payload.size());
  unwrap(LogFile{*disk_, anchor}.write_frame(frame));
  expect_unknown_table_error(LogStore::open(disk_, options_));
  expect_unknown_table_error(SnapshotInstaller::create(disk_, options_));
  options_.role = StoreRole::kStandby;
  options_.ignores_log_corruption = true;
  expect_unknown_table_error(LogStore::open(disk_, options_));
}

TEST_F(RecordTableTest, AStandbyRefusesAWholeBatchWithAnUnknownTable) {
  const Node standby{2};
  const LogCursor cursor = standby.store->get_last_cursor();
  expect_unknown_table_error(standby.store->append_batch(encode_unknown_mutation(cursor)));
  EXPECT_EQ(standby.store->get_last_cursor(), cursor);
  EXPECT_EQ(standby.store->get_lease_seconds(), 0);
}

TEST_F(RecordTableTest, RefusesASnapshotWithAnUnknownTable) {
  const std::string operations = encode_xdr(ReplicaOperationKind::kPutRow, VersionKey{kUnknownKey},
                                            LogPosition{1}, std::string{"value"});
  const std::string chunk = encode_value(SnapshotChunk{
      .magic = SnapshotChunk::kReplicaMagic, .is_last = true, .operations = operations});
  const auto installer =
      unwrap(SnapshotInstaller::create(std::make_shared<MemoryDisk>(), options_));
  expect_unknown_table_error(
      installer->install_chunk(chunk + encode_value(compute_checksum(chunk))));
}

struct LegacyGraceRecord {
  static constexpr MetadataTable kTable = MetadataTable::kLegacyRecords;
  std::array<uint8_t, 8> text{'i', 'n', ' ', 'g', 'r', 'a', 'c', 'e'};
};

/// A tag and its fields.
template <size_t kWordCount>
struct LegacyWords {
  static constexpr MetadataTable kTable = MetadataTable::kLegacyRecords;
  std::array<uint32_t, kWordCount> words;
};

// The records that tests/upgrade has no fixture of.
TEST_F(RecordTableTest, ConvertsFlagsAndRareRecords) {
  constexpr uint64_t kMissingWriteAccess = uint64_t{2} << 48;
  constexpr uint64_t kUndelegated = uint64_t{1} << 50;
  store_->put_row({0}, LegacyGraceRecord{});
  store_->put_row({1}, LegacyClientRecord{.tag = 2, .owner = "fenced"});
  for (const uint64_t entry :
       {uint64_t{5}, 5 | kMissingWriteAccess, 6 | kMissingWriteAccess, 7 | kUndelegated}) {
    store_->put_row({1, entry + 1}, LegacyFileEntry{});
  }
  store_->put_row({2}, LegacyClientRecord{.tag = 99, .owner = "unreadable"});
  store_->put_row({2, 9 + 1}, LegacyFileEntry{});
  store_->put_row({3}, LegacyWords<1>{{0x70001}});
  store_->put_row({4}, LegacyWords<7>{{0x40001, 1, 0, 5, 0640, 10, 20}});
  store_->put_row({5}, LegacyWords<13>{{0x10002, 0, 5, 0, 1, 0, 100, 0, 8, 0, 16, 0, 0}});
  commit_log();
  restart_after_power_loss();

  EXPECT_FALSE(store_->convert_legacy_records());
  EXPECT_TRUE(store_->find_row<GraceRow>({}));
  const auto clients = store_->list_rows<ClientRow>();
  ASSERT_THAT(clients, SizeIs(2));
  EXPECT_EQ(clients[0].row.state, ClientRow::State::kFenced);
  EXPECT_THAT(clients[1].row.owner, IsEmpty());
  std::map<RowKey, uint32_t> files;
  for (const auto& [key, row] : store_->list_rows<ClientFileRow>()) files[key] = row.access;
  EXPECT_EQ(files, (std::map<RowKey, uint32_t>{{{1, 5}, 3}, {{1, 6}, 1}, {{2, 9}, 3}}));
  EXPECT_TRUE(store_->find_row<UndelegatedFileRow>({7}));
  EXPECT_EQ(store_->find_row<CoveredFileRow>({5}).value_or(CoveredFileRow{}).gid, 20);
  const StalePageRow range = store_->find_row<StalePageRow>({5}).value_or(StalePageRow{});
  EXPECT_EQ(range.kind, StalePageRow::Kind::kUntrackedRange);
  EXPECT_EQ(range.end_offset, 16);
}

// The new primary fails after each of the conversion's mutations.
TEST_F(RecordTableTest, AnInterruptedConversionLosesNoRow) {
  constexpr uint64_t kFileCount = 1500;
  for (size_t mutation_count = 0;; ++mutation_count) {
    SCOPED_TRACE(fmt::format("mutation_count={}", mutation_count));
    Node primary{1};
    Node standby{2};
    unwrap(primary.store->promote(1));
    primary.store->set_replicated_position(UINT64_MAX);
    for (const uint64_t id : {1, 2}) {
      primary.store->put_row({id}, LegacyClientRecord{.owner = "client"});
      for (FileId file_id = 1; file_id <= kFileCount; ++file_id) {
        primary.store->put_row({id, file_id + 1}, LegacyFileEntry{});
        primary.store->run_pending_tasks();
      }
    }
    copy_snapshot(primary, standby);
    ASSERT_TRUE(primary.store->convert_legacy_records());
    while (primary.store->run_task(StoreTask::kWriteLog)) {
      primary.store->run_task(StoreTask::kSyncLog);
    }
    for (size_t index = 0; index < mutation_count; ++index) {
      const LogBatch batch = unwrap(primary.store->read_batch(standby.store->get_last_cursor()));
      std::string_view bytes = batch.bytes;
      unwrap(standby.store->append_batch(take_mutation(bytes).value_or(LoggedMutation{}).encoding));
      standby.store->run_pending_tasks();
    }
    const bool is_complete = standby.store->get_last_cursor() == primary.store->get_last_cursor();
    unwrap(standby.store->promote(2));
    EXPECT_EQ(standby.store->convert_legacy_records(), !is_complete);
    EXPECT_THAT(standby.store->list_rows<ClientFileRow>(), SizeIs(2 * kFileCount));
    if (is_complete) {
      EXPECT_GT(mutation_count, 2);
      return;
    }
  }
}

}  // namespace
}  // namespace rangefs
