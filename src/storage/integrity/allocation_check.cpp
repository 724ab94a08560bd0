#include "storage/integrity/allocation_check.h"

#include <absl/container/flat_hash_set.h>

namespace rangefs {
namespace {

/// Marks the blocks of one allocator that files refer to.
class BlockMarker {
 public:
  BlockMarker(const BlockSource& source, BlockAllocator& allocator,
              std::vector<std::string>& problems)
      : source_(source),
        allocator_(allocator),
        problems_(problems),
        is_referenced_(allocator.get_end_index()) {}

  /// `maps` are all versions of the file, and `bases` its retained blocks. Returns false if a node
  /// is unreadable.
  bool mark_file(FileId file_id, std::span<const BlockMap* const> maps,
                 std::span<const LocatedBlock> bases = {}) {
    absl::flat_hash_set<uint64_t> addresses;
    uint64_t wrong_count = 0;
    bool has_read_all_nodes = true;
    const auto is_marked = [&](const LocatedBlock& block) {
      return addresses.contains(block.pointer.address);
    };
    const auto mark_block = [&](const BlockPointer& pointer) {
      addresses.insert(pointer.address);
      const uint64_t index = get_pool_offset(pointer.address) % kHistoryOffset / kBlockSize;
      if (!allocator_.is_used(index) || is_referenced_[index]) ++wrong_count;
      if (index < is_referenced_.size()) is_referenced_[index] = true;
    };
    for (const BlockMap* map : maps) {
      has_read_all_nodes &= visit_unshared_blocks(source_, *map, is_marked, mark_block);
    }
    for (const LocatedBlock& base : bases) {
      has_read_all_nodes &= visit_subtree(source_, base, is_marked, mark_block);
    }
    if (wrong_count > 0) {
      problems_.push_back(fmt::format(
          "file {} has {} blocks that are free or belong to another file", file_id, wrong_count));
    }
    return has_read_all_nodes;
  }

  /// Returns their number.
  uint64_t release_unmarked_blocks() {
    uint64_t count = 0;
    for (uint64_t index = 0; index < is_referenced_.size(); ++index) {
      if (is_referenced_[index] || !allocator_.is_used(index)) continue;
      allocator_.release_block(index);
      ++count;
    }
    return count;
  }

 private:
  const BlockSource& source_;
  BlockAllocator& allocator_;
  std::vector<std::string>& problems_;
  std::vector<bool> is_referenced_;
};

}  // namespace

void erase_damaged_unused_versions(AppliedState& state) {
  const std::lock_guard lock{state.mutex};
  const auto& maps = state.files.get_maps();
  const std::vector<VersionKey> keys{maps.get_old_keys().begin(), maps.get_old_keys().end()};
  for (const VersionKey& key : keys) {
    const auto& version = maps.get_versions().at(key);
    if (!state.pins.needs_version(key, version.start_position) &&
        !visit_unshared_blocks(state.writer, *version.value, is_never_shared,
                               [](const BlockPointer& /*pointer*/) {})) {
      state.files.erase_version(key);
    }
  }
}

IoResult<std::vector<std::string>> check_allocation(AppliedState& state) {
  const std::lock_guard lock{state.mutex};
  RANGEFS_RETURN_IF_ERROR(state.publish_changes());
  std::vector<std::string> problems;
  BlockMarker pool{state.writer, state.allocator, problems};
  BlockMarker histories{state.writer, state.archive.allocator, problems};
  const auto find_next_file = [&](FileId file_id) {
    return std::min(state.find_next_file(file_id),
                    state.files.get_retained_blocks().get_records().find_next_file(file_id));
  };
  for (FileId file_id = 0; (file_id = find_next_file(file_id)) != UINT64_MAX; ++file_id) {
    std::vector<const BlockMap*> maps;
    state.files.get_maps().visit_versions(make_file_key(file_id), [&](const auto& entry) {
      maps.push_back(entry.second.value.get());
    });
    const auto history = state.archive.load_local_history(file_id, nullptr);
    if (history) {
      for (const MapVersion& version : (*history)->maps) maps.push_back(version.value.get());
    }
    bool is_readable =
        pool.mark_file(file_id, maps, state.files.get_retained_blocks().list_bases(file_id)) &&
        history;
    if (const SharedHistoryHead head = state.archive.find_head(file_id)) {
      is_readable &= histories.mark_file(file_id, std::array{&head->blocks});
    }
    if (!is_readable) {
      problems.push_back(fmt::format(
          "the free-space map is not verified: the index or history of file {} is unreadable",
          file_id));
    }
  }
  if (!problems.empty()) return problems;
  state.files.get_unreleased_nodes().clear();
  // Blocks below an index node, or in a history, that was lost to damage.
  if (const uint64_t count = pool.release_unmarked_blocks() + histories.release_unmarked_blocks()) {
    problems.push_back(fmt::format("{} blocks belonged to no file, and are freed", count));
  }
  return problems;
}

}  // namespace rangefs
