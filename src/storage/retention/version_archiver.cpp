#include "storage/retention/version_archiver.h"

namespace rangefs {
namespace {

/// The queue depth of the reads.
constexpr size_t kFilesPerStep = 32;
/// About two seconds on an idle store.
constexpr uint64_t kRetryDelayStepCount = 4;

template <typename Table>
FileId find_next_old_file(const Table& table, FileId file_id) {
  const auto key = table.get_old_keys().lower_bound({make_file_key(file_id), 0});
  const bool is_found =
      key != table.get_old_keys().end() && key->key.table == MetadataTable::kFiles;
  return is_found ? key->key.id : UINT64_MAX;
}

template <typename Value>
std::vector<KeyedVersion<Value>> list_pinned_versions(const VersionTable<Value>& table,
                                                      FileId file_id, const PinnedPositions& pins) {
  std::vector<KeyedVersion<Value>> versions;
  for (auto key = table.get_old_keys().lower_bound({make_file_key(file_id), 0});
       key != table.get_old_keys().end() && make_file_key(file_id).covers(key->key); ++key) {
    const auto& entry = *table.get_versions().find(*key);
    if (pins.needs_version(*key, entry.second.start_position))
      versions.push_back(table.copy_entry(entry));
  }
  return versions;
}

}  // namespace

FileHistory VersionArchiver::list_archivable_versions(FileId file_id,
                                                      const PinnedPositions& pins) const {
  FileHistory versions{list_pinned_versions(state_.rows, file_id, pins),
                       list_pinned_versions(state_.files.get_maps(), file_id, pins)};
  // The migration from format version 1 rewrites all versions of a file. The oldest needs it most.
  if (!versions.maps.empty() && versions.maps.front().value->legacy_size > 0) versions.maps.clear();
  return versions;
}

std::vector<VersionArchiver::Move> VersionArchiver::plan_moves(const PinnedPositions& pins) {
  std::vector<Move> moves;
  size_t version_count = 0;
  for (size_t count = 0; count < kFilesPerStep && version_count < LogStore::kMaxSnapshotCount;
       ++count) {
    next_file_id_ = std::min(find_next_old_file(state_.rows, next_file_id_),
                             find_next_old_file(state_.files.get_maps(), next_file_id_));
    if (next_file_id_ == UINT64_MAX) break;
    const FileId file_id = next_file_id_++;
    FileHistory versions = list_archivable_versions(file_id, pins);
    if (versions.get_version_count() == 0) continue;
    version_count += versions.get_version_count();
    moves.push_back({file_id, state_.archive.find_head(file_id), std::move(versions)});
  }
  return moves;
}

bool VersionArchiver::archive_versions() {
  std::unique_lock lock{state_.mutex};
  if (next_file_id_ == UINT64_MAX) {
    const uint64_t count =
        state_.rows.get_preserved_count() + state_.files.get_maps().get_preserved_count();
    if (count - preserved_count_ < threshold_) {
      backlog_ratio_ = 0;
      return false;
    }
    preserved_count_ = count;
    next_file_id_ = 0;
  }
  const auto get_ratio = [](const auto& table) {
    return table.get_old_keys().size() /
           (table.get_versions().size() - table.get_old_keys().size() + 1);
  };
  const uint64_t ratio = std::max(get_ratio(state_.rows), get_ratio(state_.files.get_maps()));
  const PinnedPositions pins = state_.get_named_pins();
  const LogPosition position = pins.snapshots.empty() ? 0 : *pins.snapshots.rbegin();
  const bool has_new_snapshot = std::exchange(snapshot_position_, position) != position;
  backlog_ratio_ = has_new_snapshot ? ratio : std::min(backlog_ratio_, ratio);
  std::vector<Move> moves = plan_moves(pins);
  lock.unlock();

  VersionArchive& archive = state_.archive;
  for (const Move& move : moves) {
    if (move.head) archive.prefetch_tail(*move.head);
  }
  for (Move& move : moves)
    move.append = archive.encode_append(move.file_id, move.head, move.versions);

  lock.lock();
  const std::vector<BlockPointer> no_blocks;
  for (Move& move : moves) {
    // The versions stay in memory if the history is damaged, or a repair has changed one of them.
    if (!move.append || archive.find_head(move.file_id) != move.head ||
        state_.files.has_unpublished_edits(move.file_id) ||
        list_archivable_versions(move.file_id, pins) != move.versions ||
        (move.head && state_.damage.has_damage({move.file_id, DataDamage::kHistoryPosition})) ||
        !archive.commit_append(move.file_id, std::move(*move.append))) {
      continue;
    }
    for (const RowVersion& row : move.versions.rows) state_.rows.erase_version(row.key);
    for (const MapVersion& map : move.versions.maps)
      state_.files.erase_version(map.key, &no_blocks);
  }
  // After a failure, the next checkpoint or mutation writes the new blocks, or reports the error.
  static_cast<void>(state_.publish_changes());
  lock.unlock();
  return true;
}

bool VersionArchiver::sweep_history(uint64_t max_bytes) {
  std::unique_lock lock{state_.mutex};
  VersionArchive& archive = state_.archive;
  if (archive.sweep.next_file_id == 0) {
    if (!archive.sweep.is_due) return retry_postponed_sweep(lock, max_bytes);
    archive.sweep = {.next_file_id = kRootFileId};
  }
  const FileId file_id = archive.get_heads().find_next_file(archive.sweep.next_file_id);
  if (file_id == UINT64_MAX) {
    archive.sweep.next_file_id = 0;
    return true;
  }
  if (sweep_file(lock, file_id, max_bytes)) archive.sweep.next_file_id = file_id + 1;
  return true;
}

bool VersionArchiver::retry_postponed_sweep(std::unique_lock<std::mutex>& lock,
                                            uint64_t max_bytes) {
  const auto& postponed = state_.archive.postponed_sweeps;
  if (postponed.empty() || (retry_delay_ > 0 && --retry_delay_ > 0)) return false;
  auto next = postponed.upper_bound(retried_file_id_);
  if (next == postponed.end()) next = postponed.begin();
  retried_file_id_ = next->first;
  if (next->second <= max_bytes) sweep_file(lock, retried_file_id_, max_bytes);
  if (!postponed.contains(retried_file_id_)) return true;
  retry_delay_ = kRetryDelayStepCount;
  return false;
}

bool VersionArchiver::sweep_file(std::unique_lock<std::mutex>& lock, FileId file_id,
                                 uint64_t max_bytes) {
  VersionArchive& archive = state_.archive;
  const auto history = archive.load_local_history(file_id, &lock);
  const SharedHistoryHead head = archive.find_head(file_id);
  if (!history) {
    if (history.error().kind != IoErrorKind::kCorrupt) {
      archive.postponed_sweeps[file_id] = 0;
      return true;
    }
    // A damaged history ends with the last snapshot that needs it. `check` frees its data blocks.
    if (!state_.pins.needs_version({make_file_key(file_id), head->end_position}, 0)) {
      archive.erase_history(file_id);
    }
  } else {
    const PinnedPositions pins = state_.get_named_pins();
    lock.unlock();
    FileHistory kept;
    FileHistory unneeded;
    const auto is_needed = [&](const auto& version) {
      return pins.needs_version(version.key, version.start_position);
    };
    for (const RowVersion& row : (*history)->rows)
      (is_needed(row) ? kept : unneeded).rows.push_back(row);
    for (const MapVersion& map : (*history)->maps)
      (is_needed(map) ? kept : unneeded).maps.push_back(map);
    const bool has_garbage = unneeded.get_version_count() > 0 || (head && head->row_offset > 0);
    auto append =
        has_garbage ? *archive.encode_append(file_id, nullptr, kept) : VersionArchive::Append{};
    kept = {};
    lock.lock();
    if (archive.find_head(file_id) != head) return false;
    if (append.bytes.get_size() > max_bytes) {
      archive.postponed_sweeps[file_id] = append.bytes.get_size();
      return true;
    }
    archive.commit_append(file_id, std::move(append));
    state_.restore_versions(unneeded);
  }
  archive.postponed_sweeps.erase(file_id);
  static_cast<void>(state_.publish_changes());
  return true;
}

}  // namespace rangefs
