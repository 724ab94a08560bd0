#include "storage/apply/other_versions.h"

namespace rangefs {

OtherVersions::OtherVersions(const BlockSource& source, const VersionTable<SharedBlockMap>& maps,
                             VersionArchive& archive, const RetainedBlocks& retained,
                             const VersionKey& key)
    : source_(source), archive_(archive), retained_(retained), file_id_(key.key.id) {
  if (const auto head = archive.find_head(file_id_); head && head->map_end_position != 0) {
    archived_position_ = head->map_start_position;
    archived_tree_ = {head->map_root_level, head->map_root};
  }
  std::vector<const BlockMap*> other_maps;
  maps.visit_versions(key.key, [&](const auto& entry) {
    if (entry.first == key) {
      follows_archive_ = entry.second.start_position >= archived_position_;
    } else {
      other_maps.push_back(entry.second.value.get());
    }
  });
  if (archived_position_) other_maps.push_back(&archived_tree_);
  resident_references_.emplace(source, std::move(other_maps));
}

bool OtherVersions::may_contain(const LocatedBlock& block) {
  const bool may_be_archived = block.pointer.change <= archived_position_;
  // A data block is in every version from its change until the one that drops it.
  if (may_be_archived && block.level == 0 && follows_archive_) return true;
  for (const LocatedBlock& base : retained_.list_bases(file_id_, block)) {
    if (resident_references_->may_tree_contain(base, block)) return true;
  }
  return resident_references_->may_contain(block) ||
         (may_be_archived && may_history_contain(block));
}

// For an update, only a node that a repair or format version 2 wrote gets here: its `change` can
// precede its creation.
bool OtherVersions::may_history_contain(const LocatedBlock& block) {
  if (!archived_references_) {
    history_ = archive_.load_local_history(file_id_, nullptr).value_or(nullptr);
    if (!history_) return true;
    std::vector<const BlockMap*> maps;
    for (const MapVersion& version : history_->maps) maps.push_back(version.value.get());
    std::ranges::reverse(maps);
    archived_references_.emplace(source_, std::move(maps));
  }
  return archived_references_->may_contain(block);
}

}  // namespace rangefs
