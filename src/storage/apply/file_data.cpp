#include "storage/apply/file_data.h"

#include <thread>

#include "storage/apply/other_versions.h"
#include "storage/blocks/file_reader.h"

namespace rangefs {
namespace {

using FillScope = TreeEditor::FillScope;

constexpr uint64_t kMinDeferredReleaseSize = 4 << 20;
/// One step reads the nodes of one subtree of this level.
constexpr uint32_t kErasureStepLevel = 2;
constexpr std::chrono::milliseconds kReadRetryInterval{10};

std::span<const BlockEntry> get_recent_entries(const SharedBlockMap& map) {
  return map->recent_entries;
}

/// Of the entries with one index, keeps the last.
void sort_appended_entries(std::vector<BlockEntry>& entries) {
  auto appended = std::ranges::adjacent_find(entries, std::greater_equal{}, &BlockEntry::index);
  if (appended == entries.end()) return;
  ++appended;
  std::ranges::stable_sort(appended, entries.end(), {}, &BlockEntry::index);
  std::ranges::inplace_merge(entries, appended, {}, &BlockEntry::index);
  const auto kept_end = std::unique(
      entries.rbegin(), entries.rend(),
      [](const BlockEntry& left, const BlockEntry& right) { return left.index == right.index; });
  entries.erase(entries.begin(), kept_end.base());
}

}  // namespace

void FileData::prefetch_maps(std::span<const MetadataKey> keys) const {
  maps_.prefetch_versions(keys, get_recent_entries);
}

std::vector<VersionKey> FileData::list_versions(FileId file_id) const {
  std::vector<VersionKey> keys;
  maps_.visit_versions(make_file_key(file_id),
                       [&](const Maps::Entry& entry) { keys.push_back(entry.first); });
  std::reverse(keys.begin(), keys.end());
  return keys;
}

TreeEditor FileData::make_editor(const VersionKey& key, BlockMap& map) {
  // Most edits replace no block.
  auto is_shared = [this, key,
                    others = std::shared_ptr<OtherVersions>{}](const LocatedBlock& block) mutable {
    if (!others) others = std::make_shared<OtherVersions>(writer_, maps_, archive_, retained_, key);
    return others->may_contain(block);
  };
  return {writer_, map, std::move(is_shared), [this, key](const LocatedBlock& node) {
            if (key.is_current()) on_lost_(key.key.id, node.get_range());
            return BlockPointer{BlockPointer::kLost, retained_.add_record(key.key.id, {node}),
                                node.pointer.change};
          }};
}

void FileData::defer_release(FileId file_id, LogPosition position) {
  if (auto edit = edits_.extract(file_id)) finish_edit(file_id, edit.mapped());
  const VersionKey key{make_file_key(file_id), position};
  const auto* entry = maps_.find_version(key.key, kCurrentPosition);
  if (entry == nullptr) return;
  // Each erasure compares its blocks with all other versions, so a file's queue must stay short.
  const auto queued = queued_erasures_.lower_bound({key.key, 0});
  if (queued != queued_erasures_.end() && queued->key == key.key) return;
  const Maps::Version version = entry->second;
  if (version.value->root_level > 0 && version.value->root.is_stored() &&
      version.start_position < position && !pins_.needs_version(key, version.start_position) &&
      !maps_.get_versions().contains(key)) {
    maps_.put_version(key, version);
    queue_erasure(key);
  }
}

FileData::Edit& FileData::open_edit(FileId file_id, LogPosition position) {
  const auto [entry, is_new] = edits_.try_emplace(file_id);
  if (is_new) {
    const auto* version = maps_.preserve_version(make_file_key(file_id), position, pins_);
    if (version != nullptr) {
      // Most edits add an entry or two.
      entry->second.map.recent_entries.reserve(version->value->recent_entries.size() + 2);
      entry->second.map = *version->value;
      entry->second.has_current_map = true;
    }
  }
  entry->second.position = position;
  return entry->second;
}

bool FileData::load_block(FileId file_id, const BlockMap& map, uint64_t index,
                          std::span<char> output) {
  while (true) {
    const auto read = FileReader{writer_, file_id, map}.read_range(index * kBlockSize, output);
    if (read || read.error().kind != IoErrorKind::kWouldBlock) return read.has_value();
    std::this_thread::sleep_for(kReadRetryInterval);
  }
}

uint64_t FileData::retain_block(FileId file_id, const Edit& edit, uint64_t index) {
  TreeWalker walker{writer_, edit.map};
  const BlockRun run = walker.find_run(index);
  if (run.kind == BlockRun::Kind::kUnreadable) {
    return retained_.add_record(file_id, {walker.get_unreadable_node()});
  }
  const RetainedRecord* record = retained_.find_record(file_id, run.pointer);
  if (record == nullptr || !record->is_patch()) {
    return retained_.add_record(file_id, {{run.pointer, 0, index}});
  }
  const bool is_pinned =
      pins_.needs_version({make_file_key(file_id), edit.position}, record->change);
  return is_pinned ? retained_.add_record(file_id, *record) : run.pointer.checksum;
}

void FileData::patch_lost_block(FileId file_id, DirtyBlock& block, DataExtent extent,
                                const char* bytes) {
  RetainedRecord record = *retained_.find_record(file_id, {BlockPointer::kLost, block.record_id});
  const uint64_t block_offset = extent.offset / kBlockSize * kBlockSize;
  const uint64_t used_size = std::clamp<uint64_t>(get_file_size_(file_id).value_or(UINT64_MAX),
                                                  block_offset, block_offset + kBlockSize) -
                             block_offset;
  record.put_bytes({used_size, kBlockSize - used_size}, nullptr);
  record.put_bytes({extent.offset - block_offset, extent.length}, bytes);
  record.change = block.change;
  if (record.is_complete()) {
    std::ranges::copy(record.bytes, block.copy->begin());
    block.data = block.copy->data();
  }
  retained_.replace_record(file_id, block.record_id, std::move(record));
}

void FileData::patch_block(FileId file_id, Edit& edit, DataExtent extent, const char* bytes) {
  if (extent.length == 0) return;
  const uint64_t index = extent.offset / kBlockSize;
  const auto [entry, is_new] = edit.dirty_blocks.try_emplace(index);
  DirtyBlock& block = entry->second;
  const LogPosition previous_change = std::exchange(block.change, edit.position);
  if (!block.copy) {
    block.copy = std::make_unique_for_overwrite<std::array<char, kBlockSize>>();
    if (block.data != nullptr) std::copy_n(block.data, kBlockSize, block.copy->data());
  }
  if (is_new ? !load_block(file_id, edit.map, index, *block.copy) : block.data == nullptr) {
    // A checksum over the unverified rest would pass damage off as data.
    if (is_new) block.record_id = retain_block(file_id, edit, index);
    patch_lost_block(file_id, block, extent, bytes);
    if (is_new && block.data == nullptr) on_lost_(file_id, {index, index + 1});
    return;
  }
  block.data = block.copy->data();
  const std::span<char> part{block.copy->data() + extent.offset % kBlockSize, extent.length};
  if (bytes != nullptr) {
    std::copy_n(bytes, part.size(), part.data());
  } else if (std::any_of(part.begin(), part.end(), [](char byte) { return byte != 0; })) {
    std::fill(part.begin(), part.end(), '\0');
  } else if (is_new) {
    edit.dirty_blocks.erase(entry);
  } else {
    block.change = previous_change;
  }
}

void FileData::write_range(FileId file_id, Edit& edit, uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const size_t size = std::min(data.size(), kBlockSize - offset % kBlockSize);
    if (size == kBlockSize) {
      edit.dirty_blocks[offset / kBlockSize] = {.data = data.data(), .change = edit.position};
    } else {
      patch_block(file_id, edit, {offset, size}, data.data());
    }
    offset += size;
    data.remove_prefix(size);
  }
}

void FileData::zero_range(FileId file_id, Edit& edit, uint64_t offset, uint64_t end_offset) {
  const uint64_t head_end_offset = std::min(round_up_to_block(offset), end_offset);
  const uint64_t tail_offset = std::max(end_offset / kBlockSize * kBlockSize, head_end_offset);
  patch_block(file_id, edit, {offset, head_end_offset - offset}, nullptr);
  patch_block(file_id, edit, {tail_offset, end_offset - tail_offset}, nullptr);
  if (head_end_offset == tail_offset) return;

  edit.has_current_map = false;
  const BlockRange range{head_end_offset / kBlockSize, tail_offset / kBlockSize};
  const BlockPointer hole{.change = edit.position};
  TreeEditor editor = make_editor({make_file_key(file_id)}, edit.map);
  // A reader may have seen these blocks, so they count as changed even if the tree has a hole.
  std::vector<BlockEntry> entries;
  for (auto block = edit.dirty_blocks.lower_bound(range.first);
       block != edit.dirty_blocks.end() && block->first < range.end;
       block = edit.dirty_blocks.erase(block)) {
    entries.push_back({block->first, hole});
  }
  editor.fill_range({range.first, std::min(range.end, count_blocks(edit.map.legacy_size))}, hole,
                    FillScope::kAll);
  editor.fill_range(range, hole, FillScope::kNonHoles);
  editor.put_recent_entries(entries);
  if (tail_offset >= edit.map.legacy_size) {
    edit.map.legacy_size = std::min(edit.map.legacy_size, head_end_offset);
  }
}

void FileData::apply_operation(const Operation& operation, LogPosition position) {
  const FileId file_id = operation.key.id;
  if (operation.kind == OperationKind::kWrite) {
    write_range(file_id, open_edit(file_id, position), operation.offset, operation.bytes);
  } else if (edits_.contains(file_id) || maps_.find_version(operation.key, kCurrentPosition)) {
    if (operation.get_end_offset() - operation.offset >= kMinDeferredReleaseSize) {
      defer_release(file_id, position);
    }
    zero_range(file_id, open_edit(file_id, position), operation.offset, operation.get_end_offset());
  }
}

void FileData::begin_version(FileId file_id, LogPosition position, bool is_whole_copy) {
  Edit& edit = open_edit(file_id, position);
  edit.has_current_map = false;
  if (is_whole_copy) edit.map.tracked_position = position;
}

void FileData::fill_blocks(FileId file_id, BlockRange range, uint64_t address,
                           LogPosition position) {
  Edit& edit = open_edit(file_id, position);
  edit.has_current_map = false;
  edit.dirty_blocks.erase(edit.dirty_blocks.lower_bound(range.first),
                          edit.dirty_blocks.lower_bound(range.end));
  TreeEditor editor = make_editor({make_file_key(file_id)}, edit.map);
  const BlockPointer value{.address = address, .change = position};
  if (range.get_count() > BlockMap::kMinRecentLimit) {
    return editor.fill_range(range, value, FillScope::kAll);
  }
  for (uint64_t index = range.first; index < range.end; ++index) {
    editor.put_entries({{{static_cast<uint32_t>(index), value}}});
  }
}

void FileData::finish_edit(FileId file_id, Edit& edit) {
  std::vector<BlockEntry> entries;
  entries.reserve(edit.dirty_blocks.size());
  for (const auto& [index, block] : edit.dirty_blocks) {
    entries.push_back(
        {index, block.data != nullptr
                    ? writer_.store_block({block.data, kBlockSize}, block.change)
                    : BlockPointer{BlockPointer::kLost, block.record_id, block.change}});
  }
  const VersionKey key{make_file_key(file_id)};
  TreeEditor editor = make_editor(key, edit.map);
  editor.put_recent_entries(entries);
  if (edit.map.is_merge_due(edit.map.recent_entries.size(), max_recent_count_)) {
    uint64_t node_count = editor.count_merge_nodes();
    node_count -= std::min(node_count, count_included_nodes(entries.size()));
    if (node_count <= merge_budget_) {
      merge_budget_ -= node_count;
      editor.merge_recent_entries();
      edit.has_current_map = false;
    }
  }
  // Repeated updates of few blocks take less space as whole maps.
  const bool is_update = edit.has_current_map && entries.size() < edit.map.recent_entries.size() &&
                         map_updates_.get_size() < maps_.estimate_checkpoint_size() / 2;
  SharedBlockMap map = std::make_shared<BlockMap>(std::move(edit.map));
  if (is_update) {
    update_map(file_id, edit.position, std::move(map), entries);
  } else {
    maps_.put_version(key, {edit.position, std::move(map)});
  }
  unpublished_file_ids_.insert(unpublished_file_ids_.end(), file_id);
}

void FileData::update_map(FileId file_id, LogPosition position, SharedBlockMap map,
                          const std::vector<BlockEntry>& entries) {
  if (maps_.update_version(make_file_key(file_id), position,
                           [&](SharedBlockMap& value) { value = std::move(map); })) {
    map_updates_(Maps::kUnusedRecordKind, file_id, position, entries);
  }
}

void FileData::finish_edits() {
  const size_t file_count = maps_.get_versions().size() - maps_.get_old_keys().size();
  max_recent_count_ = std::clamp(recent_entry_budget_ / (file_count + 1), BlockMap::kMinRecentLimit,
                                 BlockMap::kMaxRecentLimit);
  for (auto& [file_id, edit] : edits_) finish_edit(file_id, edit);
  edits_.clear();
}

void FileData::erase_file(FileId file_id, LogPosition position) {
  defer_release(file_id, position);
  if (maps_.preserve_version(make_file_key(file_id), position, pins_) != nullptr) {
    erase_version({make_file_key(file_id)});
  }
}

void FileData::release_subtree(const LocatedBlock& root) {
  const auto postpone_if_unreadable = [&](const LocatedBlock& block) {
    IndexNode node;
    if (block.level == 0 || writer_.read_block(block.pointer, node.get_bytes())) return false;
    unreleased_nodes_.push_back(block);
    return true;
  };
  visit_subtree(writer_, root, postpone_if_unreadable,
                [&](const BlockPointer& pointer) { writer_.release_block(pointer); });
}

bool FileData::is_tree_unshared(const VersionKey& key) const {
  const FileId file_id = key.key.id;
  // No block of the tree has changed later.
  const LogPosition tree_change = maps_.get_versions().at(key).value->root.change;
  bool is_unshared =
      !archive_.find_head(file_id) && !retained_.has_records(file_id) && !edits_.contains(file_id);
  maps_.visit_versions(key.key, [&](const Maps::Entry& other) {
    if (!is_unshared || other.first == key) return;
    const BlockMap& map = *other.second.value;
    is_unshared = !map.root.is_stored() &&
                  std::ranges::none_of(map.recent_entries, [&](const BlockEntry& entry) {
                    return entry.pointer.is_stored() && entry.pointer.change <= tree_change;
                  });
  });
  return is_unshared;
}

void FileData::erase_version(VersionKey key, const std::vector<BlockPointer>* unshared_blocks) {
  const auto release_block = [&](const BlockPointer& pointer) { writer_.release_block(pointer); };
  if (unshared_blocks != nullptr) {
    std::ranges::for_each(*unshared_blocks, release_block);
  } else {
    const BlockMap& map = *maps_.get_versions().at(key).value;
    const bool owns_tree = is_tree_unshared(key);
    OtherVersions others{writer_, maps_, archive_, retained_, key};
    visit_unshared_blocks(
        writer_, map,
        [&](const LocatedBlock& block) {
          return (owns_tree && block.level > 0) || others.may_contain(block);
        },
        release_block);
    if (owns_tree) release_subtree({map.root, map.root_level});
  }
  maps_.erase_version(key);
  queued_erasures_.erase(key);
  unpublished_file_ids_.insert(key.key.id);
}

void FileData::release_retained_blocks(FileId file_id, RetainedBlocks::RecordFilter is_unused) {
  // No version ends at position 0, so all of them count as others.
  OtherVersions others{writer_, maps_, archive_, retained_, {make_file_key(file_id), 0}};
  retained_.erase_records(file_id, is_unused, [&](const LocatedBlock& base) {
    visit_subtree(
        writer_, base, [&](const LocatedBlock& block) { return others.may_contain(block); },
        [&](const BlockPointer& pointer) { writer_.release_block(pointer); });
  });
}

void FileData::restore_version(const MapVersion& version) {
  maps_.put_version(version.key, {version.start_position, version.value});
  if (!pins_.needs_version(version.key, version.start_position)) queue_erasure(version.key);
}

void FileData::shrink_version(const VersionKey& key) {
  const BlockMap& map = *maps_.get_versions().at(key).value;
  const BlockMap tree{map.root_level, map.root};
  std::optional<uint64_t> first_index;
  if (tree.root_level > kErasureStepLevel) {
    TreeWalker{writer_, tree}.visit_runs(kAllBlocks, std::nullopt, [&](const BlockRun& run) {
      if (run.kind == BlockRun::Kind::kStored) first_index = run.range.first;
      return !first_index;
    });
  }
  if (!first_index) return erase_version(key);
  constexpr uint64_t kSpan = get_level_span(kErasureStepLevel);
  const uint64_t first = *first_index / kSpan * kSpan;
  rewrite_version(key, [&](BlockMap&, TreeEditor& editor) {
    editor.fill_range({first, first + kSpan}, {.change = key.end_position}, FillScope::kNonHoles);
  });
}

void FileData::rewrite_version(const VersionKey& key,
                               absl::FunctionRef<void(BlockMap&, TreeEditor&)> edit) {
  const Maps::Version& version = maps_.get_versions().at(key);
  const auto map = std::make_shared<BlockMap>(*version.value);
  TreeEditor editor = make_editor(key, *map);
  edit(*map, editor);
  maps_.put_version(key, {version.start_position, map});
  unpublished_file_ids_.insert(key.key.id);
}

void FileData::reset_history(FileId file_id, LogPosition position, uint64_t legacy_size,
                             LogPosition tracked_position) {
  const auto* entry = maps_.find_version(make_file_key(file_id), kCurrentPosition);
  const auto map = std::make_shared<BlockMap>(entry != nullptr ? *entry->second.value : BlockMap{});
  map->tracked_position = std::max(position, tracked_position);
  map->legacy_size = legacy_size;
  maps_.put_version({make_file_key(file_id)}, {position, map});
  unpublished_file_ids_.insert(file_id);
}

IoResult<> FileData::publish_edits() {
  finish_edits();
  RANGEFS_RETURN_IF_ERROR(writer_.flush_blocks());
  for (const FileId file_id : unpublished_file_ids_) {
    const auto* entry = maps_.find_version(make_file_key(file_id), kCurrentPosition);
    Shard& shard = published_shards_[file_id % published_shards_.size()];
    SharedBlockMap old_map;
    const std::lock_guard lock{shard.mutex};
    if (entry == nullptr) {
      shard.maps.erase(file_id);
    } else {
      old_map = std::exchange(shard.maps[file_id], entry->second.value);
    }
  }
  unpublished_file_ids_.clear();
  return {};
}

SharedBlockMap FileData::find_published_map(FileId file_id) const {
  static const SharedBlockMap empty_map = std::make_shared<BlockMap>();
  const Shard& shard = published_shards_[file_id % published_shards_.size()];
  const std::lock_guard lock{shard.mutex};
  const auto entry = shard.maps.find(file_id);
  return entry == shard.maps.end() ? empty_map : entry->second;
}

// The updates come first: a map that the same record has whole is in its latest state.
void FileData::encode_checkpoint(XdrWriter& writer, CheckpointScope& scope) {
  if (scope.kind == CheckpointScope::Kind::kChanges) writer.append_bytes(map_updates_.get_bytes());
  if (scope.kind != CheckpointScope::Kind::kSlice) map_updates_.truncate(0);
  maps_.encode_checkpoint(
      writer, scope, [&](const SharedBlockMap& map) { writer(*map); }, get_recent_entries);
}

// An insertion into a cold map takes microseconds, so the entries are appended, and
// `publish_decoded_maps` sorts each map once. No other thread has the maps until then.
void FileData::decode_updates(XdrReader& reader) {
  std::array<MetadataKey, Maps::kPrefetchCount> keys;
  std::array<std::pair<LogPosition, std::vector<BlockEntry>>, Maps::kPrefetchCount> updates;
  for (size_t count = keys.size(); count == keys.size();) {
    for (count = 0;
         count < keys.size() && XdrReader{reader}.read_value<uint32_t>() == Maps::kUnusedRecordKind;
         ++count) {
      reader.read_value<uint32_t>();
      keys[count] = make_file_key(reader.read_value<FileId>());
      reader(updates[count].first, updates[count].second);
    }
    maps_.prefetch_versions(std::span{keys}.first(count), [](const SharedBlockMap& map) {
      return get_recent_entries(map).last(std::min<size_t>(map->recent_entries.size(), 1));
    });
    for (size_t index = 0; index < count; ++index) {
      // A map that is absent is in a later slice.
      maps_.update_version(keys[index], updates[index].first, [&](const SharedBlockMap& map) {
        std::ranges::copy(updates[index].second,
                          std::back_inserter(const_cast<BlockMap&>(*map).recent_entries));
      });
    }
  }
}

void FileData::decode_checkpoint(XdrReader& reader) {
  decode_updates(reader);
  maps_.decode_checkpoint(reader, [&] {
    auto map = std::make_shared<BlockMap>();
    // The count of the entries follows the root, and an exact reservation spares reallocations.
    XdrReader preview = reader;
    preview(map->root_level, map->root);
    const size_t count =
        std::min<size_t>(preview.read_value<uint32_t>(), BlockMap::kMaxRecentLimit);
    map->recent_entries.reserve(count + std::min(count, BlockMap::kMinRecentLimit) / 2);
    if (!reader(*map) || !map->is_valid()) reader.fail();
    return map;
  });
}

void FileData::publish_decoded_maps() {
  for (const auto& [key, version] : maps_.get_versions()) {
    if (!key.is_current()) continue;
    maps_.update_version(key.key, version.start_position, [](const SharedBlockMap& map) {
      sort_appended_entries(const_cast<BlockMap&>(*map).recent_entries);
    });
    published_shards_[key.key.id % published_shards_.size()].maps[key.key.id] = version.value;
  }
}

}  // namespace rangefs
