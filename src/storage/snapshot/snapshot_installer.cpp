#include "storage/checkpoint/recovery.h"
#include "storage/log/log_file.h"
#include "storage/migration/legacy_records.h"
#include "storage/retention/version_archiver.h"
#include "storage/schema/table_registry.h"
#include "storage/schema/tables.h"
#include "storage/snapshot/replica_format.h"

namespace rangefs {
namespace {

using Kind = ReplicaOperationKind;
using Phase = StateHeader::Phase;

/// The most that a crash makes the next attempt repeat.
constexpr uint64_t kCheckpointIntervalBytes = uint64_t{128} << 20;
/// Covers the blocks of one chunk, and those that the disk allocates ahead.
constexpr uint64_t kMinAvailableBytes = uint64_t{128} << 20;

std::string encode_manifest(const AppliedState& state, bool keeps_files) {
  ManifestHeader header{.snapshot_positions = state.list_snapshot_positions(),
                        .partial_copies = state.header.partial_copies};
  // Without a store ID, the sender discards every file.
  const auto* row = state.rows.find_version(kStoreIdKey, kCurrentPosition);
  if (keeps_files && row != nullptr && state.header.phase != Phase::kInstallingVersion1) {
    static_cast<void>(decode_value(row->second.value, header.store_id));
  }
  if (state.header.phase == Phase::kComplete) header.position = state.header.anchor.cursor.position;
  const std::vector<EpochId> epoch_ids = state.list_epoch_ids();
  if (!epoch_ids.empty()) header.magic = ManifestHeader::kMagicWithEpochIds;
  XdrWriter writer;
  writer(header);
  if (!epoch_ids.empty()) writer(epoch_ids);
  for (const LogPosition position : state.header.epochs.boundaries) {
    writer(ManifestEntry{ManifestEntry::kEpochBoundaryId, position});
  }
  writer(ManifestEntry{ManifestEntry::kEpochBoundaryId, header.position.value_or(0)});
  for (FileId file_id = 0; (file_id = state.find_next_file(file_id)) != UINT64_MAX; ++file_id) {
    const FileData::Maps& maps = state.files.get_maps();
    if (const auto* current = maps.find_version(make_file_key(file_id), kCurrentPosition)) {
      writer(ManifestEntry{file_id, current->second.start_position});
      continue;
    }
    const SharedHistoryHead head = state.archive.find_head(file_id);
    LogPosition end_position = head ? head->map_end_position : 0;
    for (const VersionKey& key : state.files.list_versions(file_id)) {
      end_position = std::max(end_position, key.end_position);
    }
    if (end_position != 0) writer(ManifestEntry{file_id, end_position, true});
  }
  return std::string{writer.get_bytes()};
}

class SnapshotInstallerImpl final : public SnapshotInstaller {
 public:
  SnapshotInstallerImpl(std::shared_ptr<Disk> disk, StoreOptions options, SnapshotUse use)
      : disk_(std::move(disk)),
        options_(std::move(options)),
        use_(use),
        random_source_(make_random_source(options_.random_seed)) {}

  ~SnapshotInstallerImpl() override {
    if (is_resumable_ && uncommitted_bytes_ > 0) static_cast<void>(state_->write_checkpoint());
    if (!keeps_previous_store_) return;
    for (const DataExtent extent : unreferenced_extents_) disk_->discard_blocks(extent);
  }

  /// Starts with nothing if the disk holds no usable store.
  IoResult<> load_state(bool replays_log = true) {
    auto state = load_applied_state(*disk_, options_);
    if (state) {
      state_ = std::move(*state);
      if (!has_space_for_chunk()) discard_unreferenced_blocks();
      // The checkpoint is exact at its own position, whether or not the log is intact.
      if (state_->header.phase == Phase::kComplete && replays_log) {
        IoResult<> replayed = replay_into_state(*state_, kCurrentPosition);
        if (!replayed && replayed.error().kind == IoErrorKind::kNoSpace) return load_state(false);
        if (!replayed && replayed.error().kind == IoErrorKind::kInvalid) return replayed;
        is_log_intact_ = replayed.has_value();
      }
    } else if (state.error().kind == IoErrorKind::kCorrupt) {
      state_ = make_empty_state(*disk_, options_);
    } else {
      return tl::make_unexpected(state.error());
    }
    manifest_ = encode_manifest(*state_, true);
    return {};
  }

  [[nodiscard]] const std::string& get_manifest() const override { return manifest_; }
  void request_full_copy() override { manifest_ = encode_manifest(*state_, false); }

  // Released blocks are reused only after a checkpoint, so the previous checkpoint and its log stay
  // valid until the next one.
  void keep_previous_store() override {
    const StateHeader& header = state_->header;
    keeps_previous_store_ = header.phase == Phase::kComplete && header.anchor.cursor.position != 0;
    unreferenced_extents_ = list_extents_past_end();
  }

  IoResult<bool> install_chunk(std::string_view bytes) override {
    const auto chunk = decode_snapshot_chunk(bytes, chunk_count_);
    RANGEFS_RETURN_IF_ERROR(chunk);
    is_resumable_ = false;
    const bool is_for_replica = chunk->magic == SnapshotChunk::kReplicaMagic;
    const Phase phase = is_for_replica ? Phase::kInstalling : Phase::kInstallingVersion1;
    if (chunk_count_++ == 0) RANGEFS_RETURN_IF_ERROR(begin_installation(phase));
    if (phase != state_->header.phase || is_for_replica != (use_ == SnapshotUse::kReplica)) {
      return make_io_error(IoErrorKind::kInvalid,
                           "snapshot chunk {} is of the wrong format version", chunk->index);
    }
    if (keeps_previous_store_ && !has_space_for_chunk()) {
      return make_io_error(IoErrorKind::kNoSpace,
                           "{} has no space to keep its previous store during the snapshot",
                           disk_->get_name());
    }
    RANGEFS_RETURN_IF_ERROR(is_for_replica ? apply_replica_operations(chunk->operations)
                                           : apply_operations(chunk->operations));
    RANGEFS_RETURN_IF_ERROR(state_->publish_changes());
    while (archiver_->archive_versions()) {
    }
    disk_->write_back_blocks([](double) { return true; });
    if (chunk->is_last) {
      RANGEFS_RETURN_IF_ERROR(complete_installation(chunk->cursor));
      return true;
    }
    if (keeps_previous_store_) return false;
    // Discarded files must become free before their replacements arrive.
    uncommitted_bytes_ += bytes.size();
    if (uncommitted_bytes_ + state_->counters.released_bytes >= kCheckpointIntervalBytes) {
      RANGEFS_RETURN_IF_ERROR(state_->write_checkpoint());
      uncommitted_bytes_ = 0;
    }
    is_resumable_ = is_for_replica;
    return false;
  }

  void mark_lost_range(FileId file_id, DataExtent range) override {
    const BlockRange blocks = BlockRange::cover_extent(range);
    if (!lost_ranges_.empty() && lost_ranges_.back().first == file_id &&
        lost_ranges_.back().second.end == blocks.first) {
      lost_ranges_.back().second.end = blocks.end;
    } else {
      lost_ranges_.emplace_back(file_id, blocks);
    }
  }

 private:
  [[nodiscard]] std::vector<DataExtent> list_extents_past_end() const {
    const uint64_t pool_size = state_->allocator.get_end_index() * kBlockSize;
    const uint64_t history_size = state_->archive.allocator.get_end_index() * kBlockSize;
    return {{pool_size, kHistoryOffset - pool_size},
            {kHistoryOffset + history_size, kHistoryOffset - history_size}};
  }

  /// The blocks that were written after the checkpoint may have filled the disk.
  void discard_unreferenced_blocks() {
    for (const DataExtent extent : list_extents_past_end()) disk_->discard_blocks(extent);
    while (state_->discard_excess_region(true)) {
    }
  }

  IoResult<> begin_installation(Phase phase) {
    log_salt_ = make_log_salt(state_->header.anchor.log_salt, random_source_());
    const bool is_new =
        phase == Phase::kInstallingVersion1 || state_->header.phase == Phase::kEmpty;
    if (is_new) state_ = make_empty_state(*disk_, options_);
    // The store ID of the interrupted copy must not vouch for its data.
    if (state_->header.phase == Phase::kInstallingVersion1) reset_rows();
    state_->header.phase = phase;
    state_->header.rewind_limit = 0;
    // The file system's free space is not known here.
    state_->counters.may_grow_pool = false;
    archiver_.emplace(*state_, options_.archive_threshold);
    return keeps_previous_store_ && !is_new ? IoResult<>{} : discard_previous_store(is_new);
  }

  [[nodiscard]] bool has_space_for_chunk() const {
    const auto space = disk_->query_space();
    return !space || space->available_bytes >=
                         kMinAvailableBytes + 4 * state_->counters.next_full_record_bytes;
  }

  IoResult<> discard_previous_store(bool should_discard_blocks) {
    const auto anchor = make_log_anchor(options_.log_bytes, log_salt_);
    RANGEFS_RETURN_IF_ERROR(anchor);
    keeps_previous_store_ = false;
    state_->header.anchor = *anchor;
    RANGEFS_RETURN_IF_ERROR(state_->write_checkpoint());
    for (const uint64_t offset : {uint64_t{0}, kHistoryOffset}) {
      if (should_discard_blocks) disk_->discard_blocks({offset, kHistoryOffset});
    }
    return disk_->create_log(anchor->log_bytes);
  }

  /// Leaves the previous checkpoint, and its log unless that is damaged, valid until the next one.
  IoResult<> prepare_kept_log() {
    LogAnchor& anchor = state_->header.anchor;
    // As in `rewind_store`, a new salt invalidates the frames in the log.
    anchor.log_salt = log_salt_;
    const uint64_t previous_size = anchor.log_bytes;
    const uint64_t size = std::max(previous_size, options_.log_bytes);
    if (!is_log_intact_) return disk_->create_log(anchor.log_bytes = size);
    if (size == previous_size) return {};
    const IoResult<> grown = disk_->resize_log(size)
                                 .and_then([&] {
                                   return zero_log(*disk_, {previous_size, size - previous_size});
                                 })
                                 .and_then([&] { return disk_->sync_log(); });
    if (!grown) return disk_->resize_log(previous_size);
    anchor.log_bytes = size;
    return {};
  }

  template <typename Row>
  void put_row(RowKey key, const Row& row) {
    state_->apply_operation({OperationKind::kPutRow, make_row_key<Row>(key), 0, encode_value(row)},
                            0);
  }

  IoResult<> complete_installation(LogCursor cursor) {
    if (keeps_previous_store_) RANGEFS_RETURN_IF_ERROR(prepare_kept_log());
    keeps_previous_store_ = false;
    if (use_ == SnapshotUse::kRestore) {
      const LogPosition backup_position = cursor.position;
      cursor.position += (kMinSkippedEpochCount + random_source_() % kMinSkippedEpochCount)
                         << kEpochShift;
      const EpochId id =
          generate_epoch_id(get_epoch(cursor.position), backup_position, options_.random_seed);
      state_->apply_operation(
          {OperationKind::kPutRow, make_epoch_key(id.epoch), 0, encode_value(id)}, 0);
      put_row({1}, ClientRow{.state = ClientRow::State::kUnknownClients});
    }
    for (const auto& [file_id, range] : lost_ranges_) {
      state_->files.fill_blocks(file_id, range, BlockPointer::kLost, 0);
      state_->damage.add_damage({file_id}, range, true);
    }
    state_->files.finish_edits();
    if (state_->header.phase == Phase::kInstallingVersion1) {
      for (const auto& [key, row] : state_->rows.get_versions()) {
        if (FileMetadata file; key.key == make_file_key(key.key.id) &&
                               decode_value(row.value, file) && file.type == FileType::kRegular) {
          state_->files.reset_history(file.file_id, file.change, 0);
        }
      }
    }
    state_->header.phase = Phase::kComplete;
    state_->header.anchor.cursor = cursor;
    return write_first_checkpoint(*state_);
  }

  IoResult<> apply_operations(std::string_view operations) {
    return visit_operations(operations, [&](const Operation& operation) {
      const MetadataTable table = operation.key.table;
      if (table == MetadataTable::kSettings || table == MetadataTable::kFiles ||
          table == TreeQuotaRow::kTable || table == UserQuotaRow::kTable ||
          table == SnapshotScheduleRow::kTable) {
        state_->apply_operation(operation, 0);
      } else if (const auto file_id = decode_restore_mark(operation.key, operation.bytes)) {
        put_row({*file_id}, RestoreMarkRow{});
      }
      return IoResult<>{};
    });
  }

  void reset_rows() {
    while (!state_->rows.get_versions().empty()) {
      state_->rows.erase_version(state_->rows.get_versions().begin()->first);
    }
    state_->archive.discard_rows();
    state_->pins = {};
  }

  /// Also discards the file's archived rows, as `reset_rows` is about to.
  void discard_file(FileId file_id) {
    if (const auto history = state_->archive.load_local_history(file_id, nullptr)) {
      state_->restore_versions({.maps = (*history)->maps});
    }
    state_->archive.erase_history(file_id);
    FileData& files = state_->files;
    // Newest first: a block is compared only with the versions that are recent enough to have it.
    for (auto keys = files.list_versions(file_id); !keys.empty(); keys.pop_back())
      files.erase_version(keys.back());
    erase_partial_copy(file_id);
  }

  void erase_partial_copy(FileId file_id) {
    std::erase_if(state_->header.partial_copies,
                  [&](const PartialCopy& copy) { return copy.file_id == file_id; });
  }

  /// Records that the version in progress has reached `end_offset`. Fails if there is none.
  bool advance_version(uint64_t offset, uint64_t end_offset) {
    if (!version_position_ || offset % kBlockSize != 0 || end_offset % kBlockSize != 0 ||
        offset > end_offset || end_offset > Store::kMaxFileSize) {
      return false;
    }
    state_->header.partial_copies.back().end_offset = end_offset;
    return true;
  }

  bool apply_replica_operation(Kind kind, XdrReader& reader) {
    FileData& files = state_->files;
    std::vector<PartialCopy>& partial_copies = state_->header.partial_copies;
    const bool is_in_version =
        kind == Kind::kWriteBlocks || kind == Kind::kFillBlocks || kind == Kind::kCompleteVersion;
    if (is_in_version != version_position_.has_value()) return false;
    const LogPosition version_position = version_position_.value_or(0);
    FileId file_id = is_in_version ? partial_copies.back().file_id : 0;
    LogPosition position = 0;
    switch (kind) {
      case Kind::kDiscardFile:
        reader(file_id);
        discard_file(file_id);
        return true;
      case Kind::kResetRows:
        reset_rows();
        return reader(state_->header.epochs);
      case Kind::kPutRow:
        break;  // See `put_row_version`.
      case Kind::kBeginVersion: {
        std::optional<LogPosition> base_position;
        reader(file_id, position, base_position);
        erase_partial_copy(file_id);
        partial_copies.push_back({file_id, base_position});
        version_position_ = position;
        files.begin_version(file_id, position, !base_position);
        return true;
      }
      case Kind::kWriteBlocks: {
        Operation write{OperationKind::kWrite, make_file_key(file_id)};
        if (!reader(write.offset, write.bytes) ||
            !advance_version(write.offset, write.get_end_offset())) {
          return false;
        }
        files.apply_operation(write, version_position);
        return true;
      }
      case Kind::kFillBlocks: {
        BlockRange range;
        bool is_lost = false;
        if (!reader(range, is_lost) || std::max(range.first, range.end) > kAllBlocks.end ||
            !advance_version(range.first * kBlockSize, range.end * kBlockSize)) {
          return false;
        }
        files.fill_blocks(file_id, range, is_lost ? BlockPointer::kLost : BlockPointer::kHole,
                          version_position);
        if (is_lost) state_->damage.add_damage({file_id}, range, false);
        return true;
      }
      case Kind::kCompleteVersion:
        files.finish_edits();
        partial_copies.pop_back();
        version_position_.reset();
        return true;
      case Kind::kEraseFile:
        reader(file_id, position);
        files.erase_file(file_id, position);
        erase_partial_copy(file_id);
        return true;
    }
    return false;
  }

  IoResult<> put_row_version(XdrReader& reader) {
    VersionKey key;
    LogPosition position = 0;
    std::string value;
    if (!reader(key, position, value)) return {};
    RANGEFS_RETURN_IF_ERROR(check_table_is_known(key.key.table));
    state_->rows.put_version(key, {position, std::move(value)});
    if (key.key.table == MetadataTable::kSnapshots) state_->pins.snapshots.insert(key.key.id);
    return {};
  }

  IoResult<> apply_replica_operations(std::string_view operations) {
    for (XdrReader reader{operations}; !reader.get_remaining().empty();) {
      const auto kind = reader.read_value<Kind>();
      if (kind == Kind::kPutRow && !version_position_) {
        RANGEFS_RETURN_IF_ERROR(put_row_version(reader));
      } else if (!apply_replica_operation(kind, reader)) {
        reader.fail();
      }
      if (!reader.is_valid()) {
        return make_io_error(IoErrorKind::kCorrupt, "a snapshot operation is malformed");
      }
    }
    return {};
  }

  const std::shared_ptr<Disk> disk_;
  const StoreOptions options_;
  const SnapshotUse use_;
  std::function<uint64_t()> random_source_;
  std::unique_ptr<AppliedState> state_;
  std::optional<VersionArchiver> archiver_;
  std::string manifest_;
  std::vector<std::pair<FileId, BlockRange>> lost_ranges_;
  uint64_t chunk_count_ = 0;
  uint64_t uncommitted_bytes_ = 0;
  uint64_t log_salt_ = 0;
  bool is_log_intact_ = false;
  bool keeps_previous_store_ = false;  ///< Cleared before the first checkpoint is attempted.
  std::vector<DataExtent> unreferenced_extents_;  ///< The previous store has no block in them.
  bool is_resumable_ = false;  ///< Whether the state is between two chunks of a copy for a replica.
  /// Of the version in progress, whose file is that of the last PartialCopy.
  std::optional<LogPosition> version_position_;
};

}  // namespace

IoResult<std::unique_ptr<SnapshotInstaller>> SnapshotInstaller::create(std::shared_ptr<Disk> disk,
                                                                       StoreOptions options,
                                                                       SnapshotUse use) {
  auto installer =
      std::make_unique<SnapshotInstallerImpl>(std::move(disk), std::move(options), use);
  RANGEFS_RETURN_IF_ERROR(installer->load_state());
  return installer;
}

}  // namespace rangefs
