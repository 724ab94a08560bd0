#include "storage/apply/retained_blocks.h"

namespace rangefs {

bool RetainedRecord::is_complete() const {
  return mask.find_first_not_of('\xff') == std::string::npos;
}

void RetainedRecord::put_bytes(DataExtent extent, const char* data) {
  bytes.resize(kBlockSize);
  mask.resize(kBlockSize / 8);
  for (size_t index = 0; index < extent.length; ++index) {
    const size_t offset = extent.offset + index;
    bytes[offset] = data != nullptr ? data[index] : '\0';
    mask[offset / 8] = static_cast<char>(mask[offset / 8] | 1 << offset % 8);
  }
}

void RetainedRecord::apply_patch(std::span<char> block) const {
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    if ((mask[offset / 8] >> offset % 8 & 1) != 0) block[offset] = bytes[offset];
  }
}

void RetainedBlocks::index_base(FileId file_id, const LocatedBlock& base) {
  if (!base.pointer.is_stored()) return;
  bases_[{file_id, base.level, base.first_index, base.pointer.address}] = base;
}

uint64_t RetainedBlocks::add_record(FileId file_id, RetainedRecord record) {
  index_base(file_id, record.base);
  replace_record(file_id, ++last_record_id_, std::move(record));
  return last_record_id_;
}

void RetainedBlocks::replace_record(FileId file_id, uint64_t record_id, RetainedRecord record) {
  records_.put_version({make_file_key(file_id, record_id)}, {0, std::move(record)});
}

const RetainedRecord* RetainedBlocks::find_record(FileId file_id,
                                                  const BlockPointer& pointer) const {
  if (!pointer.is_retained()) return nullptr;
  const auto* entry =
      records_.find_version(make_file_key(file_id, pointer.checksum), kCurrentPosition);
  return entry != nullptr ? &entry->second.value : nullptr;
}

void RetainedBlocks::erase_records(FileId file_id, RecordFilter is_unused,
                                   absl::FunctionRef<void(const LocatedBlock&)> release_base) {
  std::vector<VersionKey> unused_keys;
  absl::btree_set<uint64_t> used_addresses;
  const auto& versions = records_.get_versions();
  for (auto entry = versions.lower_bound({make_file_key(file_id), 0});
       entry != versions.end() && entry->first.key.id == file_id; ++entry) {
    if (is_unused(entry->first.key.child_id, entry->second.value)) {
      unused_keys.push_back(entry->first);
    } else {
      used_addresses.insert(entry->second.value.base.pointer.address);
    }
  }
  for (const VersionKey& key : unused_keys) records_.erase_version(key);
  for (const LocatedBlock& base : list_bases(file_id)) {
    if (used_addresses.contains(base.pointer.address)) continue;
    bases_.erase(BaseKey{file_id, base.level, base.first_index, base.pointer.address});
    release_base(base);
  }
}

uint64_t RetainedBlocks::get_last_record_id(FileId file_id) const {
  const auto& versions = records_.get_versions();
  const auto end = versions.upper_bound({make_file_key(file_id, UINT64_MAX)});
  if (end == versions.begin()) return 0;
  const MetadataKey& key = std::prev(end)->first.key;
  return key.id == file_id ? key.child_id : 0;
}

void RetainedBlocks::append_bases(const BaseKey& first, const BaseKey& end,
                                  std::vector<LocatedBlock>& bases) const {
  for (auto base = bases_.lower_bound(first); base != bases_.end() && base->first < end; ++base) {
    bases.push_back(base->second);
  }
}

std::vector<LocatedBlock> RetainedBlocks::list_bases(FileId file_id) const {
  std::vector<LocatedBlock> bases;
  append_bases({file_id, 0, 0, 0}, {file_id, UINT32_MAX, 0, 0}, bases);
  return bases;
}

std::vector<LocatedBlock> RetainedBlocks::list_bases(FileId file_id,
                                                     const LocatedBlock& block) const {
  std::vector<LocatedBlock> bases;
  for (uint32_t level = block.level; !bases_.empty() && level <= kMaxTreeLevel; ++level) {
    const uint64_t first = block.first_index - block.first_index % get_level_span(level);
    append_bases({file_id, level, first, 0}, {file_id, level, first + 1, 0}, bases);
  }
  return bases;
}

void RetainedBlocks::encode_checkpoint(XdrWriter& writer, CheckpointScope& scope) {
  const size_t start_size = writer.get_size();
  records_.encode_checkpoint(writer, scope, std::ref(writer),
                             [](const RetainedRecord& record) { return std::span{record.mask}; });
  const bool has_only_end_marker = writer.get_size() == start_size + sizeof(uint32_t);
  if (has_only_end_marker) writer.truncate(start_size);
}

void RetainedBlocks::decode_checkpoint(XdrReader& reader) {
  records_.decode_checkpoint(reader, [&] {
    auto record = reader.read_value<RetainedRecord>();
    const size_t size = record.is_patch() ? kBlockSize : 0;
    if (record.base.level > kMaxTreeLevel || record.bytes.size() != size ||
        record.mask.size() != size / 8) {
      reader.fail();
    }
    return record;
  });
  bases_.clear();
  for (const auto& [key, version] : records_.get_versions()) {
    index_base(key.key.id, version.value.base);
    last_record_id_ = std::max(last_record_id_, key.key.child_id);
  }
}

}  // namespace rangefs
