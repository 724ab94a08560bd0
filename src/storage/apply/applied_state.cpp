#include "storage/apply/applied_state.h"

#include "base/check.h"
#include "storage/schema/table_registry.h"

namespace rangefs {
namespace {

/// The least slack of the block pool, in write buffers.
constexpr uint64_t kMinSlackFactor = 32;
/// A start reads the changes since the last compaction. They may reach the size of everything, but
/// beyond this size only half of it.
constexpr uint64_t kMaxChangeBytes = uint64_t{64} << 20;
constexpr size_t kMaxStoredDamageCount = 4096;

std::span<const char> get_row_bytes(const std::string& row) { return row; }

}  // namespace

AppliedState::AppliedState(Disk& disk, const StoreOptions& options)
    : disk(disk),
      slice_bytes(options.compaction_slice_bytes),
      allocator(kMinSlackFactor * options.write_buffer_bytes / kBlockSize),
      writer(disk, allocator),
      archive(disk),
      files(
          writer, archive, pins, options.recent_entry_budget,
          [this](FileId file_id, BlockRange range) { damage.add_damage({file_id}, range, false); },
          std::bind_front(&AppliedState::find_file_size, this)) {}

std::optional<uint64_t> AppliedState::find_file_size(FileId file_id) const {
  const auto* row = rows.find_version(make_file_key(file_id), kCurrentPosition);
  FileMetadata file;
  if (row == nullptr || !decode_value(row->second.value, file)) return std::nullopt;
  return file.size;
}

IoResult<> AppliedState::load_checkpoint() {
  std::vector<DamageList::Entry> damage_entries;
  RANGEFS_RETURN_IF_ERROR(disk.read_checkpoints([&](std::string_view record) -> IoResult<> {
    XdrReader reader{record};
    reader(header, damage_entries);
    rows.decode_checkpoint(reader, [&] { return reader.read_value<std::string>(); });
    files.decode_checkpoint(reader);
    allocator.decode_checkpoint(reader);
    // A record of format version 2 ends here.
    if (!reader.get_remaining().empty()) archive.decode_checkpoint(reader);
    if (!reader.get_remaining().empty()) files.get_retained_blocks().decode_checkpoint(reader);
    if (!reader.is_valid() || !reader.get_remaining().empty() || !header.anchor.is_valid()) {
      return make_io_error(IoErrorKind::kCorrupt, "a checkpoint record is malformed");
    }
    if (stored_record_bytes_ == 0 || header.phase == StateHeader::Phase::kSlice) {
      counters.full_record_bytes += record.size();
      full_version_count_ = count_versions();
    }
    stored_record_bytes_ += round_up_to_block(record.size());
    return {};
  }));
  if (header.phase == StateHeader::Phase::kSlice) {
    return make_io_error(IoErrorKind::kCorrupt, "the last checkpoint record is missing");
  }
  for (const auto& [version_key, row] : rows.get_versions()) {
    RANGEFS_RETURN_IF_ERROR(check_table_is_known(version_key.key.table));
  }
  files.publish_decoded_maps();
  allocator.list_decoded_regions();
  archive.allocator.list_decoded_regions();
  for (const auto& entry : damage_entries) {
    damage.add_damage(entry.key, entry.range, entry.is_confirmed);
  }
  for (const LogPosition position : list_snapshot_positions()) pins.snapshots.insert(position);
  update_counters();
  return {};
}

std::vector<LogPosition> AppliedState::list_snapshot_positions() const {
  std::vector<LogPosition> positions;
  for (auto row = rows.get_versions().lower_bound({make_snapshot_key(0), 0});
       row != rows.get_versions().end() && row->first.key.table == MetadataTable::kSnapshots;
       ++row) {
    if (row->first.is_current()) positions.push_back(row->first.key.id);
  }
  return positions;
}

std::vector<EpochId> AppliedState::list_epoch_ids(LogPosition position) const {
  std::vector<EpochId> ids;
  for (auto row = rows.get_versions().lower_bound({make_epoch_key(0), 0});
       row != rows.get_versions().end() && make_epoch_key(0).covers(row->first.key); ++row) {
    const auto id = decode_epoch_row(row->first.key, row->second.value);
    if (id && rows.find_version(row->first.key, position) == &*row) ids.push_back(*id);
  }
  return ids;
}

PinnedPositions AppliedState::get_named_pins() const {
  const std::vector<LogPosition> positions = list_snapshot_positions();
  return {.snapshots = {positions.begin(), positions.end()}};
}

void AppliedState::erase_rows(const MetadataKey& key, LogPosition position) {
  std::vector<MetadataKey> keys;
  for (auto row = rows.get_versions().lower_bound({key, 0});
       row != rows.get_versions().end() && key.covers(row->first.key); ++row) {
    if (row->first.is_current()) keys.push_back(row->first.key);
  }
  for (const MetadataKey& erased_key : keys) {
    rows.preserve_version(erased_key, position, pins);
    rows.erase_version({erased_key});
  }
  if (key == make_file_key(key.id)) files.erase_file(key.id, position);
  if (key.table == MetadataTable::kSnapshots && !keys.empty()) {
    pins.snapshots.erase(pins.snapshots.find(key.id));
    ++unpin_count;
    archive.sweep.is_due = true;
  }
}

void AppliedState::apply_operation(const Operation& operation, LogPosition position) {
  if (operation.changes_data()) return files.apply_operation(operation, position);
  if (operation.kind == OperationKind::kEraseRow) return erase_rows(operation.key, position);
  const bool is_new = rows.preserve_version(operation.key, position, pins) == nullptr;
  rows.put_version({operation.key}, {position, std::string{operation.bytes}});
  if (operation.key.table == MetadataTable::kSnapshots && is_new) {
    files.finish_edits();
    pins.snapshots.insert(operation.key.id);
  }
}

size_t AppliedState::prefetch_files(std::string_view bytes) const {
  absl::InlinedVector<MetadataKey, Rows::kPrefetchCount> keys;
  size_t mutation_count = 0;
  for (; mutation_count < Rows::kPrefetchCount; ++mutation_count) {
    const auto mutation = take_mutation(bytes);
    if (!mutation) break;
    const auto operation = XdrReader{mutation->operations}.read_value<Operation>();
    if (operation.kind == OperationKind::kWrite) keys.push_back(operation.key);
  }
  rows.prefetch_versions(keys, get_row_bytes);
  files.prefetch_maps(keys);
  return mutation_count;
}

void AppliedState::apply_mutations(std::string_view bytes, LogPosition max_position) {
  for (size_t prefetched_count = 0;; --prefetched_count) {
    if (prefetched_count == 0) prefetched_count = prefetch_files(bytes);
    const auto mutation = take_mutation(bytes);
    if (!mutation) return;
    const LogPosition position = mutation->cursor.position;
    if (position > max_position) return;
    // A malformed mutation has stopped the store when it was logged or replayed.
    static_cast<void>(visit_operations(mutation->operations, [&](const Operation& operation) {
      apply_operation(operation, position);
      return IoResult<>{};
    }));
    header.epochs.advance_position(header.anchor.cursor.position, position);
    header.anchor.cursor = mutation->cursor;
  }
}

uint64_t AppliedState::count_versions() const {
  return rows.get_versions().size() + files.get_maps().get_versions().size();
}

void AppliedState::update_counters() {
  counters.has_shrunk =
      stored_record_bytes_ >= slice_bytes && count_versions() < full_version_count_ / 3 * 2;
  const auto& retained_records = files.get_retained_blocks().get_records();
  counters.retained_record_count = retained_records.get_versions().size();
  counters.next_full_record_bytes =
      rows.estimate_checkpoint_size() + files.get_maps().estimate_checkpoint_size() +
      archive.get_heads().estimate_checkpoint_size() + retained_records.estimate_checkpoint_size() +
      allocator.estimate_checkpoint_size() + archive.allocator.estimate_checkpoint_size();
  counters.used_bytes =
      (allocator.get_used_count() + archive.allocator.get_used_count()) * kBlockSize;
  counters.free_bytes = allocator.get_free_count() * kBlockSize;
  counters.released_bytes =
      (allocator.get_released_count() + archive.allocator.get_released_count()) * kBlockSize;
  counters.unused_bytes = allocator.get_unused_count() * kBlockSize;
  counters.has_queued_erasures = !files.get_queued_erasures().empty();
}

IoResult<> AppliedState::publish_changes() {
  allocator.set_may_grow(counters.may_grow_pool);
  archive.allocator.set_may_grow(counters.may_grow_pool);
  files.finish_edits();
  // The replaced blocks must count as unused before the file system counts the new ones.
  update_counters();
  return files.publish_edits().and_then([&] { return archive.writer.flush_blocks(); });
}

FileId AppliedState::find_next_file(FileId file_id) const {
  return std::min(files.get_maps().find_next_file(file_id),
                  archive.get_heads().find_next_file(file_id));
}

void AppliedState::restore_versions(const FileHistory& versions) {
  for (const RowVersion& row : versions.rows) {
    if (!pins.needs_version(row.key, row.start_position)) continue;
    rows.put_version(row.key, {row.start_position, row.value});
  }
  for (const MapVersion& map : versions.maps) files.restore_version(map);
}

IoResult<> AppliedState::unarchive_versions(std::unique_lock<std::mutex>& lock, FileId file_id,
                                            LogPosition position) {
  const auto history = archive.load_history(file_id, lock, position);
  RANGEFS_RETURN_IF_ERROR(history);
  if ((*history)->get_version_count() > 0) {
    restore_versions(**history);
    archive.erase_history(file_id);
  }
  return {};
}

bool AppliedState::discard_excess_region(bool is_space_low) {
  std::vector<DataExtent> extents = allocator.take_excess_region(is_space_low);
  for (const DataExtent extent : archive.allocator.take_excess_region(is_space_low)) {
    extents.push_back({kHistoryOffset + extent.offset, extent.length});
  }
  if (extents.empty()) return false;
  for (const DataExtent extent : extents) disk.discard_blocks(extent);
  update_counters();
  return true;
}

void AppliedState::unpin_position(LogPosition position, bool is_snapshot) {
  const std::lock_guard lock{mutex};
  auto& positions = is_snapshot ? pins.snapshots : pins.views;
  positions.erase(positions.find(position));
  if (!is_snapshot || !positions.contains(position)) ++unpin_count;
}

bool AppliedState::is_compaction_due() const {
  const uint64_t full_bytes = counters.full_record_bytes;
  const uint64_t max_change_bytes = std::min(full_bytes, std::max(kMaxChangeBytes, full_bytes / 2));
  return stored_record_bytes_ >= std::max<uint64_t>(slice_bytes, full_bytes + max_change_bytes) ||
         counters.has_shrunk;
}

void AppliedState::encode_tables(XdrWriter& record, CheckpointScope& scope) {
  rows.encode_checkpoint(record, scope, std::ref(record), get_row_bytes);
  files.encode_checkpoint(record, scope);
  allocator.encode_checkpoint(record, scope);
  archive.encode_checkpoint(record, scope);
  files.get_retained_blocks().encode_checkpoint(record, scope);
  if (scope.kind != CheckpointScope::Kind::kChanges && scope.is_last_slice) {
    full_version_count_ = count_versions();
  }
}

bool AppliedState::encode_slice(XdrWriter& record, bool is_first_slice) {
  const std::lock_guard lock{mutex};
  record(StateHeader{.phase = StateHeader::Phase::kSlice, .anchor = header.anchor},
         std::vector<DamageList::Entry>{});
  CheckpointScope scope{.kind = CheckpointScope::Kind::kSlice,
                        .is_first_slice = is_first_slice,
                        .max_slice_bytes = record.get_size() + slice_bytes};
  encode_tables(record, scope);
  return scope.is_last_slice;
}

void AppliedState::complete_compaction(uint64_t full_bytes, uint64_t stored_bytes) {
  const std::lock_guard lock{mutex};
  counters.full_record_bytes = full_bytes;
  stored_record_bytes_ = stored_bytes;
  update_counters();
}

IoResult<AppliedState::Checkpoint> AppliedState::encode_checkpoint(
    bool may_compact, absl::FunctionRef<void(LogAnchor&)> update_anchor) {
  Checkpoint checkpoint{.is_full =
                            stored_record_bytes_ == 0 || (may_compact && is_compaction_due())};
  XdrWriter& record = checkpoint.record;
  // The record's page faults would otherwise delay the apply thread.
  record.extend(last_record_bytes_ / 4 * 5 +
                (checkpoint.is_full ? counters.full_record_bytes.load() : 0));
  record.truncate(0);

  const std::lock_guard lock{mutex};
  RANGEFS_RETURN_IF_ERROR(publish_changes());
  update_anchor(header.anchor);
  checkpoint.anchor = header.anchor;
  auto damage_entries = damage.list_entries();
  damage_entries.resize(std::min(damage_entries.size(), kMaxStoredDamageCount));
  record(header, damage_entries);
  CheckpointScope scope{checkpoint.is_full ? CheckpointScope::Kind::kEverything
                                           : CheckpointScope::Kind::kChanges};
  encode_tables(record, scope);
  if (!checkpoint.is_full) last_record_bytes_ = record.get_size();
  ++counters.encoded_checkpoint_count;
  update_counters();
  return checkpoint;
}

IoResult<> AppliedState::commit_checkpoint(const Checkpoint& checkpoint) {
  const std::string_view record = checkpoint.record.get_bytes();
  RANGEFS_RETURN_IF_ERROR(checkpoint.is_full ? disk.replace_checkpoints(record)
                                             : disk.append_checkpoint(record));
  const std::lock_guard lock{mutex};
  if (checkpoint.is_full) {
    counters.full_record_bytes = record.size();
    stored_record_bytes_ = 0;
  }
  stored_record_bytes_ += round_up_to_block(record.size());
  // Before any block is reused: see `read_version`.
  ++counters.committed_checkpoint_count;
  allocator.complete_checkpoint();
  archive.allocator.complete_checkpoint();
  update_counters();
  return {};
}

IoResult<> AppliedState::write_checkpoint() {
  const auto checkpoint = encode_checkpoint(true, [](LogAnchor&) {});
  RANGEFS_RETURN_IF_ERROR(checkpoint);
  RANGEFS_RETURN_IF_ERROR(disk.sync_blocks());
  return commit_checkpoint(*checkpoint);
}

IoResult<MapVersion> AppliedState::find_map_version(std::unique_lock<std::mutex>& lock,
                                                    FileId file_id, LogPosition position) {
  const auto find_entry = [&] {
    return files.get_maps().find_version(make_file_key(file_id), position);
  };
  if (find_entry() == nullptr) {
    const auto history = archive.load_history(file_id, lock, position);
    RANGEFS_RETURN_IF_ERROR(history);
    const std::vector<MapVersion>& maps = (*history)->maps;
    const auto map = std::ranges::upper_bound(maps, VersionKey{make_file_key(file_id), position},
                                              {}, &MapVersion::key);
    if (map != maps.end() && map->is_visible(position)) return *map;
  }
  if (files.has_unpublished_edits(file_id)) RANGEFS_RETURN_IF_ERROR(publish_changes());
  const auto* entry = find_entry();
  return entry != nullptr ? FileData::Maps::copy_entry(*entry) : MapVersion{};
}

IoResult<std::vector<MapVersion>> AppliedState::list_map_versions(
    std::unique_lock<std::mutex>& lock, FileId file_id) {
  const auto history = archive.load_history(file_id, lock);
  RANGEFS_RETURN_IF_ERROR(history);
  std::vector<MapVersion> versions = (*history)->maps;
  files.get_maps().visit_versions(make_file_key(file_id), [&](const auto& entry) {
    versions.push_back(FileData::Maps::copy_entry(entry));
  });
  const auto resident = versions.begin() + std::ssize((*history)->maps);
  std::reverse(resident, versions.end());
  std::ranges::inplace_merge(versions, resident, {}, &MapVersion::key);
  return versions;
}

IoResult<SharedBlockMap> AppliedState::find_map(FileId file_id, LogPosition position) {
  if (position == kCurrentPosition) return files.find_published_map(file_id);
  std::unique_lock lock{mutex};
  if (position == DataDamage::kHistoryPosition) {
    RANGEFS_RETURN_IF_ERROR(archive.writer.flush_blocks());
    const SharedHistoryHead head = archive.find_head(file_id);
    return head ? SharedBlockMap{head, &head->blocks} : std::make_shared<BlockMap>();
  }
  const auto version = find_map_version(lock, file_id, position);
  RANGEFS_RETURN_IF_ERROR(version);
  return version->value ? version->value : std::make_shared<BlockMap>();
}

// Readers hold no lock on blocks. A block that a reader's map refers to is overwritten only after a
// newer map has been published and a checkpoint committed, and then it fails verification.
IoResult<> AppliedState::read_version(FileId file_id, LogPosition position, ReadMode mode,
                                      FileRead read) {
  const BlockSource source{disk, mode};
  while (true) {
    const uint64_t checkpoint_count = counters.committed_checkpoint_count;
    const auto map = find_map(file_id, position);
    RANGEFS_RETURN_IF_ERROR(map);
    FileReader reader{source, file_id, **map};
    auto result = read(reader);
    if (result || checkpoint_count == counters.committed_checkpoint_count ||
        find_map(file_id, position).value_or(nullptr) == *map) {
      return result;
    }
  }
}

}  // namespace rangefs
