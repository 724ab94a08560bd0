#include "storage/engine/file_index.h"

#include "base/prefetch.h"

namespace rangefs {

void FileIndex::Directory::erase_entry(const MetadataKey& key, LinkIndex& links) {
  const auto entry = entries_by_cookie.find(key.child_id);
  if (entry == entries_by_cookie.end()) return;
  links.remove_link(entry->second.file_id, key.id, entry->second.name);
  entries_by_name.erase(entry->second.name);
  entries_by_cookie.erase(entry);
}

bool FileIndex::Directory::put_entry(const MetadataKey& key, const EntryRow& row,
                                     LinkIndex& links) {
  erase_entry(key, links);
  const auto entry = entries_by_cookie.emplace_hint(entries_by_cookie.end(), key.child_id,
                                                    Entry{std::string{row.name}, row.file_id});
  if (entries_by_name.emplace(entry->second.name, entry).second) {
    links.add_link(row.file_id, key.id, row.name);
    return true;
  }
  entries_by_cookie.erase(entry);
  return false;
}

void FileIndex::set_extension(Inode& inode, ExtensionRow row) {
  inode.metadata.acls = std::move(row.acls);
  if (const auto previous = std::move(inode.extended_attributes)) {
    extended_attributes_size_ -= get_charged_size(*previous);
  }
  if (row.extended_attributes.empty()) return;
  extended_attributes_size_ += get_charged_size(row.extended_attributes);
  inode.extended_attributes =
      std::make_unique<ExtendedAttributes>(std::move(row.extended_attributes));
}

bool FileIndex::put_row(Shard& shard, const MetadataKey& key, std::string_view value,
                        LogPosition position) {
  if (key.child_id == 0) {
    FileMetadata metadata;
    if (!decode_value(value, metadata) || metadata.file_id != key.id ||
        metadata.size > Store::kMaxFileSize) {
      return false;
    }
    const auto [inode, is_new] = shard.inodes.try_emplace(key.id);
    if (is_new) {
      ++file_count_;
      if (metadata.type == FileType::kDirectory) {
        inode->second.directory = std::make_unique<Directory>();
      }
    } else if (inode->second.metadata.type != metadata.type) {
      return false;
    }
    if (metadata.size != inode->second.metadata.size) inode->second.size_position = position;
    metadata.acls = std::move(inode->second.metadata.acls);
    inode->second.metadata = std::move(metadata);
    return true;
  }
  const auto inode = shard.inodes.find(key.id);
  if (inode == shard.inodes.end()) return false;
  if (key.child_id == kSymlinkChildId) {
    inode->second.symlink_target = std::make_unique<std::string>(value);
    return true;
  }
  if (key.child_id == kExtensionChildId) {
    ExtensionRow extension;
    if (!decode_value(value, extension)) return false;
    set_extension(inode->second, std::move(extension));
    return true;
  }
  EntryRow row;
  return inode->second.directory && decode_value(value, row) &&
         inode->second.directory->put_entry(key, row, links_);
}

void FileIndex::erase_row(Shard& shard, const MetadataKey& key) {
  const auto inode = shard.inodes.find(key.id);
  if (inode == shard.inodes.end()) return;
  if (key.child_id == 0 || key.child_id == kExtensionChildId) set_extension(inode->second, {});
  if (key.child_id == 0) {
    shard.inodes.erase(inode);
    --file_count_;
  } else if (inode->second.directory) {
    inode->second.directory->erase_entry(key, links_);
  }
}

void FileIndex::insert_extent(BufferedExtents& extents, uint64_t end_offset,
                              const BufferedExtent& extent) {
  if (extent.start_offset == end_offset) return;
  std::optional<BufferedExtent> remaining_prefix;
  auto old = extents.upper_bound(extent.start_offset);
  while (old != extents.end() && old->second.start_offset < end_offset) {
    if (old->second.start_offset < extent.start_offset) remaining_prefix = old->second;
    if (old->first > end_offset) {
      if (old->second.data != nullptr) old->second.data += end_offset - old->second.start_offset;
      old->second.start_offset = end_offset;
      break;
    }
    old = extents.erase(old);
  }
  if (remaining_prefix) extents.insert({extent.start_offset, *remaining_prefix});
  extents.insert({end_offset, extent});
}

bool FileIndex::apply_operation(const Operation& operation, LogPosition position) {
  Shard& shard = shards_[operation.key.id % kShardCount];
  const std::lock_guard lock{shard.mutex};
  if (operation.kind == OperationKind::kPutRow) {
    return put_row(shard, operation.key, operation.bytes, position);
  }
  if (operation.kind == OperationKind::kEraseRow) {
    erase_row(shard, operation.key);
  } else if (const auto inode = shard.inodes.find(operation.key.id); inode != shard.inodes.end()) {
    const char* data = operation.kind == OperationKind::kWrite ? operation.bytes.data() : nullptr;
    insert_extent(inode->second.buffered_extents, operation.get_end_offset(),
                  {operation.offset, data, position});
  }
  return true;
}

void FileIndex::retire_operation(const Operation& operation, LogPosition position) {
  const FileId file_id = operation.key.id;
  Shard& shard = shards_[file_id % kShardCount];
  const std::lock_guard lock{shard.mutex};
  shard.retired_position = position;
  const auto inode = shard.inodes.find(file_id);
  if (inode == shard.inodes.end()) return;
  BufferedExtents& extents = inode->second.buffered_extents;
  auto extent = extents.upper_bound(operation.offset);
  while (extent != extents.end() && extent->second.start_offset < operation.get_end_offset()) {
    extent = extent->second.position <= position ? extents.erase(extent) : std::next(extent);
  }
}

void FileIndex::prefetch_extents(FileId file_id, uint64_t offset) const {
  const Shard& shard = shards_[file_id % kShardCount];
  const std::lock_guard lock{shard.mutex};
  const auto inode = shard.inodes.find(file_id);
  if (inode == shard.inodes.end()) return;
  prefetch_object(inode->second);
  const BufferedExtents& extents = inode->second.buffered_extents;
  if (extents.empty()) return;
  const auto next = extents.upper_bound(offset);
  prefetch_object(next != extents.end() ? *next : *extents.rbegin());
}

template <typename T, typename Reader>
StoreResult<T> FileIndex::read_inode(FileId file_id, const Reader& reader) const {
  const Shard& shard = shards_[file_id % kShardCount];
  const std::lock_guard lock{shard.mutex};
  const auto inode = shard.inodes.find(file_id);
  if (inode == shard.inodes.end()) return tl::make_unexpected(StoreError::kStale);
  return reader(shard, inode->second);
}

StoreResult<FileMetadata> FileIndex::get_metadata(FileId file_id) const {
  return read_inode<FileMetadata>(file_id,
                                  [](const Shard&, const Inode& inode) { return inode.metadata; });
}

StoreResult<DirectoryLink> FileIndex::find_entry(FileId directory_id, std::string_view name) const {
  return read_inode<DirectoryLink>(
      directory_id, [&](const Shard&, const Inode& inode) -> StoreResult<DirectoryLink> {
        if (!inode.directory) return tl::make_unexpected(StoreError::kNotDirectory);
        const auto entry = inode.directory->entries_by_name.find(name);
        if (entry == inode.directory->entries_by_name.end()) {
          return tl::make_unexpected(StoreError::kNotFound);
        }
        return DirectoryLink{entry->second->first, entry->second->second.file_id};
      });
}

StoreResult<std::vector<StoredEntry>> FileIndex::list_directory(FileId directory_id,
                                                                uint64_t cookie,
                                                                size_t max_count) const {
  using Listing = std::vector<StoredEntry>;
  return read_inode<Listing>(
      directory_id, [&](const Shard&, const Inode& inode) -> StoreResult<Listing> {
        if (!inode.directory) return tl::make_unexpected(StoreError::kNotDirectory);
        const auto& entries = inode.directory->entries_by_cookie;
        Listing listing;
        for (auto entry = entries.upper_bound(cookie);
             entry != entries.end() && listing.size() < max_count; ++entry) {
          listing.push_back({entry->first, entry->second.name, entry->second.file_id});
        }
        return listing;
      });
}

StoreResult<std::string> FileIndex::read_symlink(FileId file_id) const {
  return read_inode<std::string>(file_id,
                                 [](const Shard&, const Inode& inode) -> StoreResult<std::string> {
                                   if (!inode.symlink_target)
                                     return tl::make_unexpected(StoreError::kInvalid);
                                   return *inode.symlink_target;
                                 });
}

StoreResult<ExtendedAttributes> FileIndex::get_extended_attributes(FileId file_id) const {
  return read_inode<ExtendedAttributes>(file_id, [](const Shard&, const Inode& inode) {
    return inode.extended_attributes ? *inode.extended_attributes : ExtendedAttributes{};
  });
}

StoreResult<ReadPlan> FileIndex::read_buffered_data(FileId file_id, uint64_t offset,
                                                    std::span<char> output) const {
  return read_inode<ReadPlan>(
      file_id, [&](const Shard& shard, const Inode& inode) -> StoreResult<ReadPlan> {
        const FileMetadata& metadata = inode.metadata;
        if (metadata.type != FileType::kRegular) {
          return tl::make_unexpected(get_data_access_error(metadata.type));
        }
        if (offset >= metadata.size) return ReadPlan{{0, true, inode.size_position}};
        const size_t byte_count = std::min<uint64_t>(output.size(), metadata.size - offset);
        const uint64_t end_offset = offset + byte_count;
        ReadPlan plan{{byte_count, end_offset == metadata.size, inode.size_position}};
        LogPosition& position = plan.outcome.position;
        if (metadata.space_used == 0) {
          position = metadata.change;
          std::fill_n(output.data(), byte_count, '\0');
          return plan;
        }
        uint64_t next_offset = offset;
        for (auto entry = inode.buffered_extents.upper_bound(offset);
             entry != inode.buffered_extents.end() && entry->second.start_offset < end_offset;
             ++entry) {
          const BufferedExtent& extent = entry->second;
          position = std::max(position, extent.position);
          if (extent.start_offset > next_offset) {
            plan.disk_extents.push_back({next_offset, extent.start_offset - next_offset});
            next_offset = extent.start_offset;
          }
          const size_t length = std::min(entry->first, end_offset) - next_offset;
          char* destination = output.data() + (next_offset - offset);
          if (extent.data == nullptr) {
            std::fill_n(destination, length, '\0');
          } else {
            std::copy_n(extent.data + (next_offset - extent.start_offset), length, destination);
          }
          next_offset += length;
        }
        if (next_offset < end_offset) {
          plan.disk_extents.push_back({next_offset, end_offset - next_offset});
        }
        if (!plan.disk_extents.empty()) {
          position = std::max(position, std::min(shard.retired_position, metadata.change));
        }
        return plan;
      });
}

std::vector<BufferedChange> FileIndex::list_buffered_changes(FileId file_id,
                                                             DataExtent range) const {
  const uint64_t end_offset = range.offset + range.length;
  std::vector<BufferedChange> changes;
  const Shard& shard = shards_[file_id % kShardCount];
  const std::lock_guard lock{shard.mutex};
  const auto inode = shard.inodes.find(file_id);
  if (inode == shard.inodes.end()) return changes;
  const BufferedExtents& extents = inode->second.buffered_extents;
  for (auto entry = extents.upper_bound(range.offset);
       entry != extents.end() && entry->second.start_offset < end_offset; ++entry) {
    const uint64_t start_offset = std::max(range.offset, entry->second.start_offset);
    changes.push_back({{start_offset, std::min(end_offset, entry->first) - start_offset},
                       entry->second.data != nullptr,
                       entry->second.position});
  }
  return changes;
}

std::vector<FileId> FileIndex::find_files(
    absl::FunctionRef<bool(const FileMetadata&)> predicate) const {
  std::vector<FileId> file_ids;
  for (const Shard& shard : shards_) {
    const std::lock_guard lock{shard.mutex};
    for (const auto& [file_id, inode] : shard.inodes) {
      if (predicate(inode.metadata)) file_ids.push_back(file_id);
    }
  }
  std::sort(file_ids.begin(), file_ids.end());
  return file_ids;
}

}  // namespace rangefs
