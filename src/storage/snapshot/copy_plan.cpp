#include "storage/snapshot/copy_plan.h"

namespace rangefs {

namespace {

/// The epochs of versions up to 0.4.0 have no EpochId. Two runs of one start at different
/// positions. `boundaries` has the first position of each of the receiver's epochs at an odd index.
bool has_ambiguous_positions(const PinnedView& view, const std::vector<LogPosition>& boundaries) {
  const std::vector<LogPosition>& own_boundaries = view.get_epochs().boundaries;
  for (size_t index = 1; index + 1 < boundaries.size(); index += 2) {
    const LogPosition start = boundaries[index];
    const auto own_start =
        std::ranges::lower_bound(own_boundaries, get_epoch(start) << kEpochShift);
    if ((own_start - own_boundaries.begin()) % 2 == 0 || *own_start == start) continue;
    if (*own_start < start ? view.has_ancestor(start) : *own_start <= boundaries[index + 1])
      return true;
  }
  return false;
}

}  // namespace

CopyPlan::CopyPlan(AppliedState& state, Repairer& repairer) : state_(state) {
  views_.push_back(std::make_unique<PinnedView>(state, repairer, std::nullopt));
  pins_.views.insert(get_view().get_cursor().position);
  for (const LogPosition position : state.list_snapshot_positions()) {
    views_.push_back(std::make_unique<PinnedView>(state, repairer, position));
    snapshot_positions_.push_back(position);
    pins_.snapshots.insert(position);
  }
}

IoResult<> CopyPlan::load_manifest(std::string_view manifest) {
  XdrReader reader{manifest};
  reader(receiver_);
  const bool has_epoch_ids = receiver_.magic == ManifestHeader::kMagicWithEpochIds;
  std::vector<EpochId> epoch_ids;
  if (has_epoch_ids) reader(epoch_ids);
  std::vector<LogPosition> boundaries;
  while (!reader.get_remaining().empty()) {
    const auto entry = reader.read_value<ManifestEntry>();
    if (entry.file_id == ManifestEntry::kEpochBoundaryId) {
      boundaries.push_back(entry.position);
    } else {
      receiver_files_.emplace(entry.file_id, entry);
    }
  }
  if (!reader.is_valid() || (!has_epoch_ids && receiver_.magic != ManifestHeader::kMagic)) {
    return make_io_error(IoErrorKind::kInvalid,
                         "the snapshot manifest is truncated or not of format version 2 or 3");
  }
  std::unique_lock lock{state_.mutex};
  const bool has_other_history = have_diverged(epoch_ids, state_.list_epoch_ids());
  lock.unlock();
  if (has_other_history || has_ambiguous_positions(get_view(), boundaries)) receiver_.store_id = {};
  if (receiver_.position && !get_view().has_ancestor(*receiver_.position)) {
    receiver_.position.reset();
  }
  for (const LogPosition position : snapshot_positions_) {
    if (std::ranges::count(receiver_.snapshot_positions, position) > 0) continue;
    first_missing_snapshot_ = position;
    break;
  }
  return {};
}

std::vector<FileId> CopyPlan::list_files() const {
  absl::btree_set<FileId> file_ids;
  for (const auto& [file_id, entry] : receiver_files_) file_ids.insert(file_ids.end(), file_id);
  const std::lock_guard lock{state_.mutex};
  for (FileId file_id = 0; (file_id = state_.find_next_file(file_id)) != UINT64_MAX; ++file_id) {
    file_ids.insert(file_id);
  }
  return {file_ids.begin(), file_ids.end()};
}

IoResult<std::vector<CopyPlan::OwnVersion>> CopyPlan::list_own_versions(FileId file_id) const {
  std::unique_lock lock{state_.mutex};
  const auto maps = state_.list_map_versions(lock, file_id);
  lock.unlock();
  RANGEFS_RETURN_IF_ERROR(maps);
  std::vector<OwnVersion> versions;
  for (const MapVersion& map : *maps) {
    if (!has_version(map.key, map.start_position)) continue;
    versions.push_back({map.start_position, map.key.end_position, map.value->tracked_position});
  }
  return versions;
}

std::optional<std::vector<CopyPlan::Version>> CopyPlan::plan_changes(
    const ManifestEntry& entry, std::span<const OwnVersion> versions) const {
  const bool is_in_own_history =
      receiver_.position || get_view().has_ancestor(entry.position) ||
      std::ranges::count(versions, entry.position, &OwnVersion::start_position) > 0;
  if (receiver_.store_id != get_view().get_store_id() || versions.empty() || !is_in_own_history ||
      entry.position > first_missing_snapshot_ ||
      (entry.is_deleted && versions.back().end_position > get_view().get_cursor().position) ||
      (entry.is_deleted && versions.back().start_position >= entry.position)) {
    return std::nullopt;
  }
  const auto partial =
      std::ranges::find(receiver_.partial_copies, entry.file_id, &PartialCopy::file_id);
  const bool is_partial = partial != receiver_.partial_copies.end();
  const LogPosition position = std::max(entry.position, receiver_.position.value_or(0));
  Version next{.base_position = position};
  if (is_partial) next = {0, partial->base_position, partial->end_offset / kBlockSize, position};
  std::vector<Version> changes;
  for (const OwnVersion& version : versions) {
    if (is_partial && version.start_position < position && position < version.end_position) {
      return std::nullopt;
    }
    if (version.start_position + (is_partial ? 1 : 0) <= position) continue;
    if (version.tracked_position > next.base_position.value_or(position)) return std::nullopt;
    next.start_position = version.start_position;
    changes.push_back(std::exchange(next, {.base_position = version.start_position}));
  }
  return changes;
}

IoResult<CopyPlan::File> CopyPlan::plan_file(FileId file_id) const {
  const auto own_versions = list_own_versions(file_id);
  RANGEFS_RETURN_IF_ERROR(own_versions);
  const std::vector<OwnVersion>& versions = *own_versions;
  File file;
  if (!versions.empty() && versions.back().end_position <= get_view().get_cursor().position) {
    file.erase_position = versions.back().end_position;
  }
  if (const auto entry = receiver_files_.find(file_id); entry != receiver_files_.end()) {
    auto changes = plan_changes(entry->second, versions);
    file.is_discarded = !changes;
    if (changes) {
      file.versions = std::move(*changes);
      return file;
    }
  }
  std::optional<LogPosition> base_position;
  for (const OwnVersion& version : versions) {
    file.versions.push_back({version.start_position, base_position});
    base_position = version.start_position;
  }
  return file;
}

}  // namespace rangefs
