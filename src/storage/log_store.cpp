#include <spdlog/spdlog.h>
#include <unistd.h>

#include "storage/disk_update.h"
#include "storage/log_store_impl.h"

namespace rangefs {
namespace {

/// Like /tmp: with root squashed, nobody could otherwise create the first directory.
constexpr uint32_t kRootMode = 01777;

}  // namespace

IoResult<std::unique_ptr<LogStore>> LogStore::open(std::shared_ptr<Disk> disk,
                                                   StoreOptions options) {
  const std::string name = disk->get_name();
  auto store = std::make_unique<LogStoreImpl>(std::move(disk), std::move(options));
  if (const auto recovered = store->recover(); !recovered) {
    return make_io_error(recovered.error().kind, "cannot open the store in {}: {}", name,
                         recovered.error().message);
  }
  return store;
}

IoResult<std::unique_ptr<LogStore>> LogStore::open(const std::filesystem::path& data_directory,
                                                   StoreOptions options) {
  auto disk = open_data_directory(data_directory);
  RANGEFS_RETURN_IF_ERROR(disk);
  return open(std::move(*disk), std::move(options));
}

bool LogStore::run_pending_tasks() {
  for (bool has_run = false;; has_run = true) {
    bool has_progressed = false;
    for (const StoreTask task : kStoreTasks) has_progressed |= run_task(task);
    if (!has_progressed) return has_run;
  }
}

LogStoreImpl::LogStoreImpl(std::shared_ptr<Disk> disk, StoreOptions options)
    : disk_(std::move(disk)),
      options_(std::move(options)),
      random_source_(make_random_source(options_.random_seed)) {}

LogStoreImpl::~LogStoreImpl() {
  // Callbacks may use `pipeline_` until they have ended.
  if (pipeline_) pipeline_->stop();
}

IoResult<ControlRow> LogStoreImpl::initialize_disk() {
  const auto data_files = disk_->list_data_files();
  RANGEFS_RETURN_IF_ERROR(data_files);
  if (!data_files->empty()) {
    return make_io_error(IoErrorKind::kCorrupt, "there are {} data files, but no metadata",
                         data_files->size());
  }
  auto control = create_log(*disk_, options_.log_bytes, random_source_());
  RANGEFS_RETURN_IF_ERROR(control);
  const Timestamp now = get_current_time();
  MetadataDelta delta;
  delta.rows[kStoreIdKey] = encode_value(random_source_()) + encode_value(random_source_());
  delta.rows[make_file_key(kRootFileId)] = encode_value(FileMetadata{.file_id = kRootFileId,
                                                                     .parent_id = kRootFileId,
                                                                     .type = FileType::kDirectory,
                                                                     .mode = kRootMode,
                                                                     .link_count = 2,
                                                                     .uid = geteuid(),
                                                                     .gid = getegid(),
                                                                     .size = kLogBlockSize,
                                                                     .change = 1,
                                                                     .access_time = now,
                                                                     .modify_time = now,
                                                                     .change_time = now});
  control->cursor.history_hash = compute_checksum(delta.rows[kStoreIdKey]);
  delta.rows[kControlKey] = encode_value(*control);
  RANGEFS_RETURN_IF_ERROR(disk_->commit_metadata(delta));
  return control;
}

IoResult<> LogStoreImpl::recover() {
  const auto stored_control = read_control_row(*disk_);
  RANGEFS_RETURN_IF_ERROR(stored_control);
  const auto control = *stored_control ? **stored_control : initialize_disk();
  RANGEFS_RETURN_IF_ERROR(control);
  if (control->is_installing_snapshot) {
    return make_io_error(IoErrorKind::kIncompleteSnapshot,
                         "it holds an incomplete copy; repeat the restore or resynchronization");
  }
  RANGEFS_RETURN_IF_ERROR(disk_->scan_metadata([&](const MetadataKey& key, std::string_view value) {
    if (key.table == MetadataTable::kControl) return IoResult<>{};
    return state_.apply_operation({OperationKind::kPutRow, key, 0, value}, 0);
  }));
  pipeline_ = std::make_unique<CommitPipeline>(*disk_, state_, *control, options_);
  return pipeline_->start();
}

Timestamp LogStoreImpl::get_current_time() const {
  if (options_.wall_clock) return options_.wall_clock();
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return {now.tv_sec, static_cast<uint32_t>(now.tv_nsec)};
}

LogPosition LogStoreImpl::commit_operations(Lock& lock, const CallRecord* call) {
  // A call record is the identity of a client row, so it is replicated but not backed up.
  if (call != nullptr) operations_.put_value(make_client_key(call->record_id), *call);
  const LogPosition position =
      lock.is_primary() ? lock.append_mutation(operations_.get_bytes()) : UINT64_MAX;
  operations_.clear();
  return position;
}

std::vector<FileId> LogStoreImpl::list_orphans() const {
  return state_.files.find_files([](const FileMetadata& file) { return file.link_count == 0; });
}

StoreResult<ReadOutcome> LogStoreImpl::read_file(FileId file_id, uint64_t offset,
                                                 std::span<char> output) {
  const auto plan = state_.files.read_buffered_data(file_id, offset, output);
  RANGEFS_RETURN_IF_ERROR(plan);
  for (const DataExtent& extent : plan->disk_extents) {
    const auto read = disk_->read_data(file_id, extent.offset,
                                       output.subspan(extent.offset - offset, extent.length),
                                       ReadMode::kCachedOnly);
    if (read) continue;
    if (read.error().kind != IoErrorKind::kWouldBlock) {
      spdlog::error("{}", read.error().message);
      return tl::make_unexpected(StoreError::kIo);
    }
    const std::lock_guard lock{unreadable_mutex_};
    return tl::make_unexpected(unreadable_file_ids_.erase(file_id) > 0 ? StoreError::kIo
                                                                       : StoreError::kWouldBlock);
  }
  return plan->outcome;
}

IoResult<> LogStoreImpl::read_file_blocking(FileId file_id, uint64_t offset,
                                            std::span<char> output) {
  const auto plan = state_.files.read_buffered_data(file_id, offset, output);
  if (!plan || plan->outcome.byte_count != output.size()) {
    return make_io_error(IoErrorKind::kInvalid, "file {} has no {} bytes at offset {}", file_id,
                         output.size(), offset);
  }
  for (const DataExtent& extent : plan->disk_extents) {
    RANGEFS_RETURN_IF_ERROR(disk_->read_data(file_id, extent.offset,
                                             output.subspan(extent.offset - offset, extent.length),
                                             ReadMode::kBlocking));
  }
  return {};
}

IoResult<DataExtent> LogStoreImpl::find_data_extent(FileId file_id, uint64_t offset) {
  const auto file = get_metadata(file_id);
  if (!file || file->space_used == 0) return DataExtent{};
  const DataExtent buffered_extent = state_.files.find_buffered_extent(file_id, offset);
  auto extent = disk_->find_data_extent(file_id, offset);
  RANGEFS_RETURN_IF_ERROR(extent);
  if (extent->length == 0 ||
      (buffered_extent.length > 0 && buffered_extent.offset < extent->offset)) {
    *extent = buffered_extent;
  }
  extent->length = std::min(extent->length, file->size - std::min(file->size, extent->offset));
  return extent;
}

void LogStoreImpl::prefetch_range(FileId file_id, uint64_t offset, size_t length,
                                  std::function<void()> callback) {
  pipeline_->queue_prefetch([this, file_id, offset, length, callback = std::move(callback)] {
    std::string buffer(length, '\0');
    const auto read = disk_->read_data(file_id, offset, buffer, ReadMode::kBlocking);
    if (!read) spdlog::error("{}", read.error().message);
    {
      const std::lock_guard lock{unreadable_mutex_};
      if (read) {
        unreadable_file_ids_.erase(file_id);
      } else if (read.error().kind != IoErrorKind::kWouldBlock) {
        unreadable_file_ids_.insert(file_id);
      }
    }
    callback();
  });
}

StoreResult<LogPosition> LogStoreImpl::write_file(FileId file_id, uint64_t offset,
                                                  std::string_view data, const CallRecord* call) {
  if (data.size() > pipeline_->get_max_write_size()) {
    return tl::make_unexpected(StoreError::kInvalid);
  }
  Lock lock{*pipeline_};
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  auto file = get_metadata(file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  if (file->type != FileType::kRegular) {
    return tl::make_unexpected(get_data_access_error(file->type));
  }
  if (data.empty()) return get_last_position();
  if (offset > kMaxFileSize - data.size()) return tl::make_unexpected(StoreError::kFileTooLarge);
  if (lock.is_out_of_space()) return tl::make_unexpected(StoreError::kNoSpace);
  if (!lock.admit_write()) return tl::make_unexpected(StoreError::kWouldBlock);

  const uint64_t end_offset = offset + data.size();
  file->size = std::max(file->size, end_offset);
  // An upper bound, because every write is assumed to allocate its blocks.
  file->space_used =
      std::min(round_up_to_block(file->size),
               file->space_used + round_up_to_block(offset % kLogBlockSize + data.size()));
  mark_modified(lock, get_current_time(), *file);
  operations_.write_data(file_id, offset, data);
  operations_.put_metadata(*file);
  return commit_operations(lock, call);
}

RecoveryRecords LogStoreImpl::get_recovery_records() const {
  const Lock lock{*pipeline_};
  RecoveryRecords records{state_.lease_seconds};
  for (const auto& [record_id, client] : state_.clients) {
    if (record_id >= CallRecord::kIdFlag) break;
    records.clients.push_back(
        {record_id, client.identity, {client.file_ids.begin(), client.file_ids.end()}});
  }
  return records;
}

LogPosition LogStoreImpl::put_lease_seconds(uint32_t lease_seconds) {
  Lock lock{*pipeline_};
  operations_.put_value(kLeaseSecondsKey, lease_seconds);
  return commit_operations(lock);
}

LogPosition LogStoreImpl::put_client_record(uint64_t record_id, std::string_view identity) {
  Lock lock{*pipeline_};
  operations_.put_row(make_client_key(record_id), identity);
  return commit_operations(lock);
}

LogPosition LogStoreImpl::erase_client_record(uint64_t record_id) {
  Lock lock{*pipeline_};
  operations_.erase_row(make_client_key(record_id));
  return commit_operations(lock);
}

LogPosition LogStoreImpl::add_client_file(uint64_t record_id, FileId file_id) {
  Lock lock{*pipeline_};
  if (!state_.clients.contains(record_id) || file_id == UINT64_MAX) return get_last_position();
  lock.count_open();
  operations_.put_row(make_client_file_key(record_id, file_id), {});
  return commit_operations(lock);
}

LogPosition LogStoreImpl::remove_client_file(uint64_t record_id, FileId file_id) {
  Lock lock{*pipeline_};
  if (!state_.clients.contains(record_id) || file_id == UINT64_MAX) return get_last_position();
  operations_.erase_row(make_client_file_key(record_id, file_id));
  return commit_operations(lock);
}

std::optional<CallRecord> LogStoreImpl::find_call_record(uint64_t record_id) const {
  const Lock lock{*pipeline_};
  const auto row = state_.clients.find(record_id);
  CallRecord call;
  if (row == state_.clients.end() || !decode_value(row->second.identity, call)) return std::nullopt;
  return call;
}

size_t LogStoreImpl::erase_call_records_before(int64_t time_seconds, size_t max_count) {
  Lock lock{*pipeline_};
  size_t count = 0;
  for (auto row = state_.clients.lower_bound(CallRecord::kIdFlag);
       row != state_.clients.end() && count < max_count; ++row) {
    CallRecord call;
    if (decode_value(row->second.identity, call) && call.time_seconds >= time_seconds) continue;
    operations_.erase_row(make_client_key(row->first));
    ++count;
  }
  if (count > 0) commit_operations(lock);
  return count;
}

}  // namespace rangefs
