#include "storage/engine/log_store_impl.h"

namespace rangefs {
namespace {

constexpr uint32_t kMaxLinkCount = 65000;

bool is_directory(const FileMetadata& file) { return file.type == FileType::kDirectory; }

StoreResult<void> check_size_update(FileType type, const MetadataUpdate& update) {
  if (!update.size) return {};
  if (type != FileType::kRegular) return tl::make_unexpected(get_data_access_error(type));
  if (*update.size > Store::kMaxFileSize) return tl::make_unexpected(StoreError::kFileTooLarge);
  return {};
}

void apply_update(const MetadataUpdate& update, FileMetadata& file) {
  apply_security_update(update, file);
  file.size = update.size.value_or(file.size);
  file.access_time = update.access_time.value_or(file.access_time);
  file.modify_time = update.modify_time.value_or(file.modify_time);
}

}  // namespace

void LogStoreImpl::mark_changed(const Lock& lock, Timestamp now, FileMetadata& metadata) {
  metadata.change = lock.get_next_position();
  metadata.change_time = now;
}

void LogStoreImpl::mark_modified(const Lock& lock, Timestamp now, FileMetadata& metadata) {
  mark_changed(lock, now, metadata);
  metadata.modify_time = now;
}

StoreResult<FileMetadata> LogStoreImpl::check_new_name(const Lock& lock, FileId directory_id,
                                                       std::string_view name) const {
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  const auto link = state_.files.find_entry(directory_id, name);
  if (link) return tl::make_unexpected(StoreError::kExists);
  if (link.error() != StoreError::kNotFound) return tl::make_unexpected(link.error());
  RANGEFS_RETURN_IF_ERROR(check_space_for_rows());
  return get_metadata(directory_id);
}

StoreResult<FileMetadata> LogStoreImpl::check_removable(FileId file_id) const {
  auto file = get_metadata(file_id);
  if (file && is_directory(*file) && !list_directory(file_id, 0, 1)->empty()) {
    return tl::make_unexpected(StoreError::kNotEmpty);
  }
  return file;
}

void LogStoreImpl::unlink_file(const Lock& lock, Timestamp now, FileMetadata file,
                               FileMetadata& directory, std::string_view name) {
  if (is_directory(file) || file.link_count == 1) {
    const size_t previous_size = operations_.get_bytes().size();
    deletion_records_->encode_deletion(file, directory, name,
                                       !pipeline_->get_space().is_overcommitted(), operations_);
    if (const size_t size = operations_.get_bytes().size() - previous_size)
      count_pending_row(lock, size);
  }
  if (is_directory(file)) --directory.link_count;
  --file.link_count;
  if (is_directory(file) || (file.link_count == 0 && file.type != FileType::kRegular)) {
    operations_.erase_row(make_file_key(file.file_id));
    if (state_.quotas.has_quota({QuotaTarget::Kind::kTree, file.file_id})) {
      operations_.erase_row(make_row_key<TreeQuotaRow>({file.file_id}));
    }
  } else {
    // An orphan stays in its trees, also if its directory is removed.
    if (file.link_count == 0) file.parent_id = state_.quotas.find_tree_root(directory.file_id);
    mark_changed(lock, now, file);
    operations_.put_metadata(file);
  }
}

StoreResult<CreatedFile> LogStoreImpl::create_file(FileId directory_id, std::string_view name,
                                                   const NewFile& file, const CallRecord* call) {
  RANGEFS_RETURN_IF_ERROR(check_size_update(file.type, file.metadata));
  if (name.size() + file.symlink_target.size() > log_->get_file().get_max_write_size()) {
    return tl::make_unexpected(StoreError::kInvalid);
  }
  Lock lock{*log_};
  auto directory = check_new_name(lock, directory_id, name);
  RANGEFS_RETURN_IF_ERROR(directory);
  if (!file.ignores_quotas) {
    RANGEFS_RETURN_IF_ERROR(
        state_.quotas.check_creation(directory_id, file.metadata.uid.value_or(0)));
  }

  const Timestamp now = get_current_time();
  FileMetadata metadata{.file_id = state_.next_file_id,
                        .generation = random_source_(),
                        .volume_id = directory->volume_id,
                        .type = file.type,
                        .link_count = 1,
                        .device_major = file.device_major,
                        .device_minor = file.device_minor,
                        .size = file.symlink_target.size(),
                        .create_verifier = file.create_verifier,
                        .access_time = now};
  if (is_directory(metadata)) {
    metadata.parent_id = directory_id;
    metadata.volume_id = file.volume_id.value_or(directory->volume_id);
    metadata.link_count = 2;
    metadata.size = kBlockSize;
    ++directory->link_count;
  }
  mark_modified(lock, now, metadata);
  apply_update(file.metadata, metadata);
  const auto extension_row = plan_extension_row(lock, {}, metadata, file.metadata);
  RANGEFS_RETURN_IF_ERROR(extension_row);
  mark_modified(lock, now, *directory);

  // Readers see the operations one by one: the file precedes its name, and the name precedes the
  // directory's new change attribute.
  operations_.put_value(kNextFileIdKey, metadata.file_id + 1);
  operations_.put_metadata(metadata);
  if (*extension_row) {
    operations_.put_row(make_file_key(metadata.file_id, kExtensionChildId), **extension_row);
  }
  if (file.type == FileType::kSymlink) {
    operations_.put_row(make_file_key(metadata.file_id, kSymlinkChildId), file.symlink_target);
  }
  operations_.put_value(make_file_key(directory_id, lock.get_next_position()),
                        EntryRow{metadata.file_id, name});
  operations_.put_metadata(*directory);
  count_pending_row(lock, operations_.get_bytes().size());
  CallRecord creation = call != nullptr ? *call : CallRecord{};
  creation.result = metadata.file_id;
  return CreatedFile{metadata, commit_operations(lock, call != nullptr ? &creation : nullptr)};
}

StoreResult<LogPosition> LogStoreImpl::link_file(FileId file_id, FileId directory_id,
                                                 std::string_view name, const CallRecord* call,
                                                 bool may_enter_trees) {
  Lock lock{*log_};
  auto file = get_metadata(file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  if (is_directory(*file)) return tl::make_unexpected(StoreError::kIsDirectory);
  auto directory = check_new_name(lock, directory_id, name);
  RANGEFS_RETURN_IF_ERROR(directory);
  if (file->volume_id != directory->volume_id) return tl::make_unexpected(StoreError::kCrossVolume);
  if (file->link_count == 0) return tl::make_unexpected(StoreError::kNotFound);
  if (file->link_count >= kMaxLinkCount) return tl::make_unexpected(StoreError::kTooManyLinks);
  RANGEFS_RETURN_IF_ERROR(may_enter_trees ? state_.quotas.check_tree_entry(*file, directory_id)
                                          : state_.quotas.check_link(*file, directory_id));

  const Timestamp now = get_current_time();
  ++file->link_count;
  mark_changed(lock, now, *file);
  mark_modified(lock, now, *directory);
  operations_.put_metadata(*file);
  operations_.put_value(make_file_key(directory_id, lock.get_next_position()),
                        EntryRow{file_id, name});
  operations_.put_metadata(*directory);
  count_pending_row(lock, operations_.get_bytes().size());
  return commit_operations(lock, call);
}

StoreResult<LogPosition> LogStoreImpl::remove_entry(FileId directory_id, std::string_view name,
                                                    const CallRecord* call) {
  Lock lock{*log_};
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  const auto link = state_.files.find_entry(directory_id, name);
  RANGEFS_RETURN_IF_ERROR(link);
  const auto file = check_removable(link->file_id);
  RANGEFS_RETURN_IF_ERROR(file);

  const Timestamp now = get_current_time();
  FileMetadata directory = *get_metadata(directory_id);
  mark_modified(lock, now, directory);
  operations_.erase_row(make_file_key(directory_id, link->cookie));
  unlink_file(lock, now, *file, directory, name);
  operations_.put_metadata(directory);
  return commit_operations(lock, call);
}

StoreResult<LogPosition> LogStoreImpl::rename_entry(
    FileId source_directory_id, std::string_view source_name, FileId target_directory_id,
    std::string_view target_name, const CallRecord* call, bool frees_replaced_file) {
  Lock lock{*log_};
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  const auto target_link = state_.files.find_entry(target_directory_id, target_name);
  if (!target_link && target_link.error() != StoreError::kNotFound) {
    return tl::make_unexpected(target_link.error());
  }
  const auto source_link = state_.files.find_entry(source_directory_id, source_name);
  RANGEFS_RETURN_IF_ERROR(source_link);
  // RFC 8881 section 18.26.3: two names of one file both stay.
  if (target_link && target_link->file_id == source_link->file_id) return get_last_position();
  auto file = get_metadata(source_link->file_id);
  RANGEFS_RETURN_IF_ERROR(file);

  const bool is_same_directory = source_directory_id == target_directory_id;
  FileMetadata source_directory = *get_metadata(source_directory_id);
  FileMetadata other_directory = *get_metadata(target_directory_id);
  FileMetadata& target_directory = is_same_directory ? source_directory : other_directory;
  if (file->volume_id != source_directory.volume_id ||
      file->volume_id != target_directory.volume_id) {
    return tl::make_unexpected(StoreError::kCrossVolume);
  }
  if (is_directory(*file)) {
    for (FileId ancestor_id = target_directory_id; ancestor_id != kRootFileId;
         ancestor_id = get_metadata(ancestor_id).value().parent_id) {
      if (ancestor_id == file->file_id) return tl::make_unexpected(StoreError::kInvalid);
    }
  }
  std::optional<FileMetadata> replaced_file;
  if (target_link) {
    replaced_file = get_metadata(target_link->file_id).value();
    if (is_directory(*replaced_file) != is_directory(*file)) {
      return tl::make_unexpected(StoreError::kExists);
    }
    if (replaced_file->volume_id != file->volume_id) {
      return tl::make_unexpected(StoreError::kCrossVolume);
    }
    RANGEFS_RETURN_IF_ERROR(check_removable(target_link->file_id));
  }
  const bool is_freed = frees_replaced_file && replaced_file && replaced_file->link_count == 1;
  RANGEFS_RETURN_IF_ERROR(state_.quotas.check_rename(
      *file, target_directory_id,
      is_freed ? QuotaUsage{replaced_file->space_used, 1} : QuotaUsage{}));

  const Timestamp now = get_current_time();
  if (is_directory(*file)) {
    file->parent_id = target_directory_id;
    --source_directory.link_count;
    ++target_directory.link_count;
  }
  mark_changed(lock, now, *file);
  mark_modified(lock, now, source_directory);
  mark_modified(lock, now, target_directory);
  // Reusing the target's cookie replaces its entry in one step, so a lookup never misses the name.
  const uint64_t cookie = target_link ? target_link->cookie : lock.get_next_position();
  operations_.put_value(make_file_key(target_directory_id, cookie),
                        EntryRow{file->file_id, target_name});
  operations_.erase_row(make_file_key(source_directory_id, source_link->cookie));
  if (replaced_file) unlink_file(lock, now, *replaced_file, target_directory, target_name);
  operations_.put_metadata(*file);
  operations_.put_metadata(source_directory);
  if (!is_same_directory) operations_.put_metadata(target_directory);
  return commit_operations(lock, call);
}

void LogStoreImpl::delete_orphan(FileId file_id) {
  Lock lock{*log_};
  const auto file = get_metadata(file_id);
  if (!file || file->link_count != 0) return;
  operations_.erase_row(make_file_key(file_id));
  accounting_.encode_deletion(file_id, operations_);
  commit_operations(lock);
}

StoreResult<LogPosition> LogStoreImpl::update_metadata(FileId file_id, const MetadataUpdate& update,
                                                       const CallRecord* call) {
  Lock lock{*log_};
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  auto file = get_metadata(file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  RANGEFS_RETURN_IF_ERROR(check_size_update(file->type, update));

  const Timestamp now = get_current_time();
  mark_changed(lock, now, *file);
  if (update.size) file->modify_time = now;
  const bool is_shortened = update.size && *update.size < file->size;
  if (is_shortened && *update.size > 0) RANGEFS_RETURN_IF_ERROR(check_last_space(lock));
  if (update.uid) RANGEFS_RETURN_IF_ERROR(state_.quotas.check_owner_change(*file, *update.uid));
  const FileMetadata previous = *file;
  apply_update(update, *file);
  const auto extension_row = plan_extension_row(lock, previous.acls, *file, update);
  RANGEFS_RETURN_IF_ERROR(extension_row);
  if (update.size) {
    const BlockRange blocks{count_blocks(file->size), count_blocks(previous.size)};
    accounting_.encode_change(accounting_.plan_change(previous, blocks, false), previous.size,
                              *file, operations_);
  }
  put_file(*file, *extension_row);
  if (*extension_row) count_pending_row(lock, (*extension_row)->size());
  if (is_shortened) operations_.truncate_data(file_id, file->size);
  const LogPosition position = commit_operations(lock, call);
  if (is_shortened) accounting_.complete_erasure(lock, file_id);
  return position;
}

}  // namespace rangefs
