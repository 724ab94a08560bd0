#include "storage/apply/version_archive.h"

#include "storage/blocks/file_reader.h"
#include "storage/blocks/tree_editor.h"

namespace rangefs {
namespace {

/// Above the number of files that a restore or a check reads at once.
constexpr size_t kMaxCachedCount = 48;
constexpr uint64_t kMaxTailFactor = 3;
constexpr uint64_t kMinSlackBlockCount = 4 * BlockAllocator::kRegionBlockCount;

tl::unexpected<IoError> make_history_error(FileId file_id,
                                           const IoError& cause = {IoErrorKind::kCorrupt,
                                                                   "it is malformed"}) {
  return make_io_error(cause.kind,
                       "cannot read the history of file {}, which its snapshots need: {}", file_id,
                       cause.message);
}

}  // namespace

VersionArchive::VersionArchive(Disk& disk)
    : allocator(kMinSlackBlockCount),
      writer(disk, allocator, kHistoryOffset),
      source_(disk, ReadMode::kBlocking) {}

SharedHistoryHead VersionArchive::find_head(FileId file_id) const {
  const auto* entry = heads_.find_version(make_file_key(file_id), kCurrentPosition);
  return entry != nullptr ? entry->second.value : nullptr;
}

IoResult<std::string> VersionArchive::read_bytes(FileId file_id, const HistoryHead& head,
                                                 uint64_t offset) const {
  std::string bytes(head.size - offset, '\0');
  const auto read = FileReader{source_, file_id, head.blocks}.read_range(offset, bytes);
  if (!read) return make_history_error(file_id, read.error());
  return bytes;
}

IoResult<SharedHistory> VersionArchive::read_history(FileId file_id,
                                                     const HistoryHead& head) const {
  const auto bytes = read_bytes(file_id, head, 0);
  RANGEFS_RETURN_IF_ERROR(bytes);
  const auto history = std::make_shared<FileHistory>();
  const std::string_view records = *bytes;
  for (const std::string_view part :
       {records.substr(0, head.row_offset), records.substr(head.row_offset)}) {
    history->rows.clear();
    if (!HistoryCodec{}.decode_versions(file_id, part, *history))
      return make_history_error(file_id);
  }
  std::ranges::sort(history->rows, {}, &RowVersion::key);
  std::ranges::sort(history->maps, {}, &MapVersion::key);
  return history;
}

IoResult<SharedHistory> VersionArchive::load_local_history(FileId file_id,
                                                           std::unique_lock<std::mutex>* lock,
                                                           LogPosition min_position) {
  static const SharedHistory empty_history = std::make_shared<FileHistory>();
  while (true) {
    const SharedHistoryHead head = find_head(file_id);
    if (!head || head->end_position <= min_position) return empty_history;
    if (file_id == rebuilt_file_id) {
      return make_history_error(file_id, {IoErrorKind::kCorrupt, "it is being repaired"});
    }
    const auto cached =
        std::ranges::find_if(cache_, [&](const auto& entry) { return entry.first == head; });
    if (cached != cache_.end()) {
      std::rotate(cache_.begin(), cached, cached + 1);
      return cache_.front().second;
    }
    RANGEFS_RETURN_IF_ERROR(writer.flush_blocks());
    if (lock != nullptr) lock->unlock();
    auto history = read_history(file_id, *head);
    if (lock != nullptr) lock->lock();
    if (find_head(file_id) != head) continue;
    if (history) cache_.emplace_front(head, *history);
    if (cache_.size() > kMaxCachedCount) cache_.pop_back();
    return history;
  }
}

IoResult<SharedHistory> VersionArchive::load_history(FileId file_id,
                                                     std::unique_lock<std::mutex>& lock,
                                                     LogPosition min_position) {
  auto history = load_local_history(file_id, &lock, min_position);
  if (history || !repair_history || history.error().kind == IoErrorKind::kWouldBlock)
    return history;
  lock.unlock();
  repair_history(file_id);
  lock.lock();
  return load_local_history(file_id, &lock, min_position);
}

void VersionArchive::prefetch_tail(const HistoryHead& head) const {
  for (const BlockEntry& entry : head.blocks.recent_entries)
    source_.read_ahead(entry.pointer.address, 1);
}

IoResult<VersionArchive::Append> VersionArchive::encode_append(FileId file_id,
                                                               const SharedHistoryHead& head,
                                                               const FileHistory& versions) const {
  Append append{.head = head ? *head : HistoryHead{}, .is_replacement = !head};
  HistoryHead& next = append.head;
  append.first_index = next.size / kBlockSize;
  const uint64_t block_offset = append.first_index * kBlockSize;
  // An append reads the records that it depends on. One that depends on none has a whole block
  // map, so a long map may depend on more than the last block.
  const uint64_t map_size =
      versions.maps.empty() ? 0 : estimate_encoded_size(versions.maps.front().value);
  if (next.tail_offset < block_offset && next.size - next.tail_offset > kMaxTailFactor * map_size) {
    next.tail_offset = next.size;
  }
  const uint64_t read_offset = std::min(next.tail_offset, block_offset);
  const auto bytes = read_bytes(file_id, next, read_offset);
  RANGEFS_RETURN_IF_ERROR(bytes);
  HistoryCodec codec;
  if (FileHistory tail; !codec.decode_versions(
          file_id, std::string_view{*bytes}.substr(next.tail_offset - read_offset), tail)) {
    return make_history_error(file_id);
  }
  append.bytes.append_bytes(std::string_view{*bytes}.substr(block_offset - read_offset));
  codec.encode_versions(versions, append.bytes);
  next.size = block_offset + append.bytes.get_size();
  const size_t padding_size = round_up_to_block(next.size) - next.size;
  std::fill_n(append.bytes.extend(padding_size), padding_size, '\0');
  for (const RowVersion& row : versions.rows) {
    next.end_position = std::max(next.end_position, row.key.end_position);
  }
  for (const MapVersion& map : versions.maps) {
    if (map.key.end_position < next.map_end_position) continue;
    next.map_start_position = map.start_position;
    next.map_end_position = map.key.end_position;
    next.map_root_level = map.value->root_level;
    next.map_root = map.value->root;
  }
  next.end_position = std::max(next.end_position, next.map_end_position);
  return append;
}

bool VersionArchive::commit_append(FileId file_id, Append append) {
  if (append.is_replacement) erase_history(file_id);
  BlockMap& blocks = append.head.blocks;
  TreeEditor editor{writer, blocks, is_never_shared,
                    [](const LocatedBlock&) { return BlockPointer{BlockPointer::kLost}; }};
  // An append changes no stored node besides those above the last block.
  if (!blocks.recent_entries.empty() && !editor.preload_path(blocks.recent_entries.front().index)) {
    return false;
  }
  std::vector<BlockEntry> entries;
  for (std::string_view bytes = append.bytes.get_bytes(); !bytes.empty();
       bytes.remove_prefix(kBlockSize)) {
    entries.push_back({static_cast<uint32_t>(append.first_index + entries.size()),
                       writer.store_block(bytes.substr(0, kBlockSize), 0)});
  }
  if (entries.empty()) return true;
  // Only the last block, which the next append replaces, stays outside the tree.
  editor.put_entries(std::span{entries}.first(entries.size() - 1));
  if (blocks.find_recent_entry(entries.back().index) != blocks.recent_entries.begin()) {
    editor.merge_recent_entries();
  }
  editor.put_entries(std::span{entries}.last(1));
  heads_.put_version({make_file_key(file_id)},
                     {0, std::make_shared<HistoryHead>(std::move(append.head))});
  return true;
}

void VersionArchive::erase_history(FileId file_id) {
  const SharedHistoryHead head = find_head(file_id);
  if (!head) return;
  visit_unshared_blocks(writer, head->blocks, is_never_shared,
                        [&](const BlockPointer& pointer) { writer.release_block(pointer); });
  heads_.erase_version({make_file_key(file_id)});
}

void VersionArchive::discard_rows() {
  for (const auto& [key, version] : heads_.get_versions()) {
    const auto head = std::make_shared<HistoryHead>(*version.value);
    head->row_offset = head->tail_offset = head->size;
    heads_.put_version(key, {0, head});
    sweep.is_due = true;
  }
}

void VersionArchive::encode_checkpoint(XdrWriter& record, CheckpointScope& scope) {
  record(Sweep{sweep.next_file_id, sweep.is_due || !postponed_sweeps.empty()});
  heads_.encode_checkpoint(
      record, scope, [&](const SharedHistoryHead& head) { record(*head); },
      [](const SharedHistoryHead& head) { return std::span{head->blocks.recent_entries}; });
  allocator.encode_checkpoint(record, scope);
}

void VersionArchive::decode_checkpoint(XdrReader& reader) {
  reader(sweep);
  heads_.decode_checkpoint(reader, [&] {
    auto head = std::make_shared<HistoryHead>();
    if (!reader(*head) || !head->blocks.is_valid() || head->row_offset > head->tail_offset ||
        head->tail_offset > head->size) {
      reader.fail();
    }
    return head;
  });
  allocator.decode_checkpoint(reader);
}

}  // namespace rangefs
