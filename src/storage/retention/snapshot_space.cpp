#include "storage/retention/snapshot_space.h"

#include "storage/blocks/block_release.h"

namespace rangefs {
namespace {

/// A version of a file, and the range of indexes of the positions at which it is visible.
struct PinnedVersion {
  const BlockMap* map = nullptr;
  size_t first_index = 0;
  size_t end_index = 0;
};

uint64_t count_unshared_bytes(const BlockSource& source, const BlockMap& map,
                              std::vector<const BlockMap*> others) {
  BlockReferences references{source, std::move(others)};
  uint64_t byte_count = 0;
  visit_unshared_blocks(
      source, map, [&](const LocatedBlock& block) { return references.may_contain(block); },
      [&](const BlockPointer&) { byte_count += kBlockSize; });
  return byte_count;
}

// The versions that have a block are consecutive, so only a version's neighbors matter.
void add_file_space(const BlockSource& source, std::span<const PinnedVersion> versions,
                    std::span<SnapshotSpace> spaces) {
  for (size_t index = 0; index < versions.size(); ++index) {
    const auto& [map, first_index, end_index] = versions[index];
    if (end_index > spaces.size()) return;
    SnapshotSpace& space = spaces[end_index - 1];
    std::vector<const BlockMap*> neighbors;
    if (index + 1 < versions.size()) neighbors.push_back(versions[index + 1].map);
    const uint64_t held_bytes = count_unshared_bytes(source, *map, neighbors);
    space.held_bytes += held_bytes;
    if (first_index + 1 < end_index) continue;
    if (index > 0) neighbors.push_back(versions[index - 1].map);
    space.unique_bytes += index > 0 ? count_unshared_bytes(source, *map, neighbors) : held_bytes;
  }
}

}  // namespace

IoResult<std::vector<SnapshotSpace>> measure_snapshot_space(
    AppliedState& state, LogPosition view_position, absl::FunctionRef<bool()> may_continue) {
  std::unique_lock lock{state.mutex};
  std::vector<LogPosition> positions = state.list_snapshot_positions();
  std::erase_if(positions, [&](LogPosition position) { return position > view_position; });
  std::vector<SnapshotSpace> spaces;
  spaces.reserve(positions.size());
  for (const LogPosition position : positions) spaces.push_back({position});
  if (spaces.empty()) return spaces;
  positions.push_back(view_position);
  const auto count_earlier = [&](LogPosition position) -> size_t {
    return std::ranges::lower_bound(positions, position) - positions.begin();
  };

  const BlockSource source{state.disk, ReadMode::kBlocking};
  for (FileId file_id = 0; (file_id = state.find_next_file(file_id)) != UINT64_MAX; ++file_id) {
    const auto versions = state.list_map_versions(lock, file_id);
    RANGEFS_RETURN_IF_ERROR(versions);
    lock.unlock();
    std::vector<PinnedVersion> pinned;
    for (const MapVersion& version : *versions) {
      const size_t first_index = count_earlier(version.start_position);
      const size_t end_index = count_earlier(version.key.end_position);
      if (first_index < end_index) pinned.push_back({version.value.get(), first_index, end_index});
    }
    add_file_space(source, pinned, spaces);
    if (!may_continue()) return make_io_error(IoErrorKind::kInvalid, "the command was cancelled");
    lock.lock();
  }
  return spaces;
}

}  // namespace rangefs
