#include "storage/integrity/record_collection.h"

#include <absl/container/flat_hash_set.h>

namespace rangefs {
namespace {

/// Finds the retained records that the pointers of one file refer to. Needs no mutex: a node that
/// has been reused meanwhile counts as unreadable.
class RecordMarker {
 public:
  explicit RecordMarker(Disk& disk) : source_(disk, ReadMode::kBlocking) {}

  void mark_subtree(const BlockPointer& pointer, uint32_t level) {
    if (pointer.is_retained() && record_ids_.insert(pointer.checksum).second) {
      new_pointers_.push_back(pointer);
    }
    if (level == 0 || !pointer.is_stored() ||
        !visited_nodes_.emplace(pointer.address, pointer.checksum).second) {
      return;
    }
    IndexNode node;
    if (!source_.read_block(pointer, node.get_bytes())) {
      unreadable_change_ = std::max(unreadable_change_.value_or(0), pointer.change);
      return;
    }
    for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
      mark_subtree(node.get_child(index), level - 1);
    }
  }

  /// One for each record that was marked since the last call. Its base must be marked too.
  std::vector<BlockPointer> take_new_pointers() { return std::exchange(new_pointers_, {}); }

  [[nodiscard]] bool may_be_used(uint64_t record_id, const RetainedRecord& record) const {
    // A node's `change` is at least that of each pointer that it leads to.
    return record_ids_.contains(record_id) || record.get_pointer_change() <= unreadable_change_;
  }

 private:
  const BlockSource source_;
  absl::flat_hash_set<uint64_t> record_ids_;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> visited_nodes_;  ///< Addresses and checksums.
  std::vector<BlockPointer> new_pointers_;
  std::optional<LogPosition> unreadable_change_;  ///< The latest of any unreadable node.
};

void collect_file_records(AppliedState& state, std::unique_lock<std::mutex>& lock, FileId file_id) {
  const auto versions = state.list_map_versions(lock, file_id);
  if (!versions) return;
  const RetainedBlocks& retained = state.files.get_retained_blocks();
  // A later version refers only to the records of the listed ones, and to newer records.
  const uint64_t last_record_id = retained.get_last_record_id(file_id);
  // A partial write changes a record in place, also one below a node that was unreadable here.
  const LogPosition last_position = state.header.anchor.cursor.position;
  lock.unlock();
  RecordMarker marker{state.disk};
  for (const MapVersion& version : *versions) {
    marker.mark_subtree(version.value->root, version.value->root_level);
    for (const BlockEntry& entry : version.value->recent_entries)
      marker.mark_subtree(entry.pointer, 0);
  }
  for (std::vector<BlockPointer> pointers; !(pointers = marker.take_new_pointers()).empty();) {
    std::vector<LocatedBlock> bases;
    lock.lock();
    for (const BlockPointer& pointer : pointers) {
      if (const auto* record = retained.find_record(file_id, pointer))
        bases.push_back(record->base);
    }
    lock.unlock();
    for (const LocatedBlock& base : bases) marker.mark_subtree(base.pointer, base.level);
  }
  lock.lock();
  state.files.release_retained_blocks(
      file_id, [&](uint64_t record_id, const RetainedRecord& record) {
        return record_id <= last_record_id && record.change <= last_position &&
               !marker.may_be_used(record_id, record);
      });
  static_cast<void>(state.publish_changes());
}

}  // namespace

void collect_unused_records(AppliedState& state) {
  std::unique_lock lock{state.mutex};
  const auto& records = state.files.get_retained_blocks().get_records();
  for (FileId file_id = 0; (file_id = records.find_next_file(file_id)) != UINT64_MAX; ++file_id) {
    collect_file_records(state, lock, file_id);
  }
}

}  // namespace rangefs
