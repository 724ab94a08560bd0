#include "cluster/volume_root_finder.h"

#include "state/model/server_options.h"

namespace rangefs {
namespace {

constexpr size_t kPageSize = 256;
constexpr size_t kMaxEntryCountPerStep = 8192;

bool has_subdirectories(const FileMetadata& directory) { return directory.link_count > 2; }

}  // namespace

void VolumeRootFinder::continue_walk() {
  for (size_t entry_count = 0; !cursors_.empty() && entry_count < kMaxEntryCountPerStep;) {
    const auto [directory_id, cookie] = cursors_.back();
    cursors_.pop_back();
    const auto entries = store_.list_directory(directory_id, cookie, kPageSize);
    ++entry_count;
    if (!entries) continue;
    entry_count += entries->size();
    if (entries->size() == kPageSize) cursors_.push_back({directory_id, entries->back().cookie});
    for (const StoredEntry& entry : *entries) {
      const auto file = store_.get_metadata(entry.file_id);
      if (!file || file->type != FileType::kDirectory) continue;
      if (file->volume_id != 0) {
        add_root(file->file_id);
      } else if (has_subdirectories(*file)) {
        cursors_.push_back({file->file_id});
      }
    }
  }
}

bool VolumeRootFinder::has_other_root(uint32_t volume_id, const std::string& path) const {
  return std::ranges::any_of(root_ids_, [&](FileId root_id) {
    const auto root = store_.get_metadata(root_id);
    return root && root->volume_id == volume_id &&
           std::ranges::count(store_.list_paths(root_id), path) == 0;
  });
}

std::vector<std::string> VolumeRootFinder::list_lost_volumes(const VolumeMap& map) const {
  std::vector<std::string> lost_paths;
  for (const FileId root_id : root_ids_) {
    const auto root = store_.get_metadata(root_id);
    const auto entries = store_.list_directory(root_id, 0, 1);
    // A failed addition leaves an empty root.
    if (!root || !entries || (entries->empty() && !is_referral(*root))) continue;
    for (std::string& path : store_.list_paths(root_id)) {
      const VolumeEntry* volume = map.find_volume(path);
      if (volume == nullptr || volume->state == VolumeState::kFailed) {
        lost_paths.push_back(std::move(path));
      }
    }
  }
  return lost_paths;
}

std::vector<std::string> VolumeRootFinder::list_inactive_roots(const VolumeMap& map) const {
  std::vector<std::string> paths;
  for (const FileId root_id : root_ids_) {
    const auto entries = store_.list_directory(root_id, 0, 1);
    if (!entries || entries->empty()) continue;
    for (std::string& path : store_.list_paths(root_id)) {
      if (!map.has_active_volume(path)) paths.push_back(std::move(path));
    }
  }
  return paths;
}

}  // namespace rangefs
