#include <unistd.h>

#include "storage/checkpoint/recovery.h"
#include "storage/engine/log_store_impl.h"

namespace rangefs {
namespace {

/// Like /tmp: with root squashed, nobody could otherwise create the first directory.
constexpr uint32_t kRootMode = 01777;
/// Few, because they share the applied state's mutex with the apply thread.
constexpr size_t kSnapshotThreadCount = 4;
constexpr size_t kMaxEarlyCopySize = 64 << 10;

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
      random_source_(make_random_source(options_.random_seed)),
      snapshot_tasks_("store-snapshot", options_.has_threads ? kSnapshotThreadCount : 0) {}

LogStoreImpl::~LogStoreImpl() {
  // Callbacks may use `pipeline_` until they have ended.
  if (pipeline_) pipeline_->stop();
}

IoResult<> LogStoreImpl::initialize_disk() {
  auto anchor = make_log_anchor(options_.log_bytes, random_source_());
  RANGEFS_RETURN_IF_ERROR(anchor);
  RANGEFS_RETURN_IF_ERROR(disk_->create_log(anchor->log_bytes));
  const Timestamp now = get_current_time();
  const std::string store_id = encode_value(random_source_()) + encode_value(random_source_());
  const FileMetadata root{.file_id = kRootFileId,
                          .parent_id = kRootFileId,
                          .type = FileType::kDirectory,
                          .mode = kRootMode,
                          .link_count = 2,
                          .uid = geteuid(),
                          .gid = getegid(),
                          .size = kBlockSize,
                          .change = 1,
                          .access_time = now,
                          .modify_time = now,
                          .change_time = now};
  applied_->rows.put_version({kStoreIdKey}, {0, store_id});
  applied_->rows.put_version({make_file_key(kRootFileId)}, {0, encode_value(root)});
  // The first primary of a group logs this row, once no member of version 0.4.0 is in sync.
  if (options_.role == StoreRole::kStandalone) {
    applied_->rows.put_version({make_row_key<UncountedFilesRow>({})},
                               {0, encode_value(UncountedFilesRow{})});
  }
  anchor->cursor.history_hash = compute_checksum(store_id);
  applied_->header = {.phase = StateHeader::Phase::kComplete,
                      .anchor = *anchor,
                      .scrub_start_seconds = now.seconds};
  return write_first_checkpoint(*applied_);
}

IoResult<> LogStoreImpl::recover() {
  auto applied = load_applied_state(*disk_, options_);
  RANGEFS_RETURN_IF_ERROR(applied);
  applied_ = std::move(*applied);
  if (applied_->header.phase == StateHeader::Phase::kEmpty) {
    RANGEFS_RETURN_IF_ERROR(initialize_disk());
  }
  if (applied_->header.phase != StateHeader::Phase::kComplete) {
    return make_io_error(IoErrorKind::kIncompleteSnapshot,
                         "it holds an incomplete copy; repeat the restore or resynchronization");
  }
  for (const auto& [key, row] : applied_->rows.get_versions()) {
    if (!key.is_current()) continue;
    RANGEFS_RETURN_IF_ERROR(
        state_.apply_operation({OperationKind::kPutRow, key.key, 0, row.value}, 0));
  }
  pipeline_ = std::make_unique<StorePipeline>(
      *applied_, state_, options_,
      StorePipeline::Hooks{.on_damage = std::bind_front(&LogStoreImpl::report_damage, this),
                           .get_time_seconds = [this] { return get_current_time().seconds; },
                           .load_range =
                               [this](FileId file_id, uint64_t offset, size_t length) {
                                 return reader_->load_range(file_id, offset, length);
                               }});
  log_ = &pipeline_->get_log();
  reader_ = std::make_unique<DataReader>(state_.files, *applied_, pipeline_->get_repairer());
  snapshot_index_ = std::make_unique<SnapshotIndex>(state_, *applied_, *pipeline_);
  usage_scanner_ = std::make_unique<UsageScanner>(*log_, state_, accounting_, *applied_, *reader_);
  deletion_records_ = std::make_unique<DeletionRecords>(*log_, state_, *applied_);
  mark_snapshots_changed(Lock{*log_});
  RANGEFS_RETURN_IF_ERROR(pipeline_->start());
  usage_scanner_->charge_all_files();
  if (options_.has_threads) {
    usage_scanner_->start_thread();
    deletion_records_->start_thread();
  }
  if (options_.role == StoreRole::kStandalone) {
    record_epoch_id();
    convert_legacy_records();
  }
  return {};
}

Timestamp LogStoreImpl::get_current_time() const {
  if (options_.wall_clock) return options_.wall_clock();
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return {now.tv_sec, static_cast<uint32_t>(now.tv_nsec)};
}

LogPosition LogStoreImpl::append_operations(Lock& lock, OperationWriter& operations,
                                            const CallRecord* call) {
  if (call != nullptr) operations.put_value(make_row_key<CallRecord>({call->record_id}), *call);
  return lock.is_primary() ? lock.append_mutation(operations.get_bytes()) : UINT64_MAX;
}

LogPosition LogStoreImpl::commit_operations(Lock& lock, const CallRecord* call) {
  const LogPosition position = append_operations(lock, operations_, call);
  operations_.clear();
  return position;
}

std::vector<FileId> LogStoreImpl::list_orphans() const {
  return state_.files.find_files([](const FileMetadata& file) { return file.link_count == 0; });
}

SpaceUsage LogStoreImpl::get_space_usage() const {
  SpaceUsage usage = pipeline_->get_space().get_space_usage();
  usage.file_count = state_.files.get_file_count();
  return usage;
}

void LogStoreImpl::prefetch_range(FileId file_id, uint64_t offset, size_t length,
                                  std::function<void(bool has_failed)> callback) {
  pipeline_->prefetch_range({file_id, {offset, length}, std::move(callback)});
}

StoreResult<std::vector<DataExtent>> LogStoreImpl::list_changed_ranges(FileId file_id,
                                                                       uint64_t since_change,
                                                                       size_t max_count) {
  const auto file = get_metadata(file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  if (file->change == since_change || file->size == 0) return {};
  if (file->type != FileType::kRegular || !log_->has_ancestor(since_change)) {
    return std::vector<DataExtent>{{0, file->size}};
  }
  return reader_->list_changed_ranges(*file, since_change, max_count);
}

StoreResult<FileMetadata> LogStoreImpl::check_data_change(const Lock& lock, FileId file_id) const {
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  auto file = get_metadata(file_id);
  if (file && file->type != FileType::kRegular) {
    return tl::make_unexpected(get_data_access_error(file->type));
  }
  return file;
}

StoreResult<void> LogStoreImpl::check_last_space(const Lock& lock) const {
  const SpaceMonitor& space = pipeline_->get_space();
  if (!space.is_overcommitted()) return {};
  return tl::make_unexpected(lock.is_out_of_space() ? StoreError::kNoSpace
                                                    : StoreError::kWouldBlock);
}

StoreResult<void> LogStoreImpl::check_space_for_rows() const {
  const SpaceMonitor& space = pipeline_->get_space();
  if (space.refuses_growth()) return tl::make_unexpected(StoreError::kNoSpace);
  if (space.must_rows_wait()) return tl::make_unexpected(StoreError::kWouldBlock);
  return {};
}

void LogStoreImpl::count_pending_row(const Lock& lock, size_t size) {
  pipeline_->get_space().add_pending_row(lock.get_next_position(), size);
}

StoreResult<LogPosition> LogStoreImpl::deallocate_range(FileId file_id, DataExtent range,
                                                        const CallRecord* call) {
  Lock lock{*log_};
  auto file = check_data_change(lock, file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  range.length = std::min(range.length, file->size - std::min(file->size, range.offset));
  if (range.length == 0) return get_last_position();
  RANGEFS_RETURN_IF_ERROR(check_last_space(lock));
  // The rest of the last block holds zeros, so that block can be freed too.
  if (range.offset + range.length == file->size) {
    range.length = round_up_to_block(file->size) - range.offset;
  }
  const BlockRange blocks{count_blocks(range.offset), (range.offset + range.length) / kBlockSize};
  accounting_.encode_change(accounting_.plan_change(*file, blocks, false), file->size, *file,
                            operations_);
  mark_modified(lock, get_current_time(), *file);
  operations_.deallocate_data(file_id, range);
  operations_.put_metadata(*file);
  const LogPosition position = commit_operations(lock, call);
  accounting_.complete_erasure(lock, file_id);
  return position;
}

StoreResult<LogPosition> LogStoreImpl::write_file(FileId file_id, uint64_t offset,
                                                  std::string_view data, const CallRecord* call,
                                                  const WriteTimes* times, WriteTicket ticket) {
  if (data.size() > log_->get_file().get_max_write_size()) {
    return tl::make_unexpected(StoreError::kInvalid);
  }
  // A record is copied outside the mutex. More would be too much to repeat after kWouldBlock.
  const bool is_small = data.size() <= kMaxEarlyCopySize;
  thread_local OperationWriter operations;
  operations.clear();
  if (is_small) operations.write_data(file_id, offset, data);
  // The index decides, because an allocated block need not be stored.
  SpaceMonitor& space = pipeline_->get_space();
  const bool has_awaited_erasures = space.awaits_erasures();
  const bool fills_hole =
      space.refuses_growth() && !reader_->has_data(file_id, {offset, data.size()});
  // A cache miss under the mutex delays every other mutation.
  state_.files.prefetch_extents(file_id, offset);
  accounting_.prefetch_blocks(file_id, offset / kBlockSize);
  if (call != nullptr) state_.records.prefetch_row(make_row_key<CallRecord>({call->record_id}));
  Lock lock{*log_};
  auto file = check_data_change(lock, file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  if (data.empty()) return get_last_position();
  if (offset > kMaxFileSize - data.size()) return tl::make_unexpected(StoreError::kFileTooLarge);
  const auto fill =
      accounting_.plan_change(*file, BlockRange::cover_extent({offset, data.size()}), true);
  if (times == nullptr) {
    RANGEFS_RETURN_IF_ERROR(state_.quotas.check_growth(*file, fill.changed_count * kBlockSize));
  }
  if (lock.is_out_of_space()) return tl::make_unexpected(StoreError::kNoSpace);
  if (fills_hole || (fill.changed_count > 0 && space.refuses_growth())) {
    const bool may_fit_soon = has_awaited_erasures || space.awaits_erasures();
    return tl::make_unexpected(may_fit_soon ? StoreError::kWouldBlock : StoreError::kNoSpace);
  }
  // Each partial write to an unreadable block stays in memory and in checkpoints.
  if (applied_->counters.retained_record_count >= RetainedBlocks::kMaxRecordCount &&
      (offset % kBlockSize != 0 ||
       (data.size() % kBlockSize != 0 && offset + data.size() < file->size)) &&
      applied_->damage.has_damage({file_id})) {
    return tl::make_unexpected(StoreError::kIo);
  }
  if (!pipeline_->admit_write(lock, ticket, data.size()))
    return tl::make_unexpected(StoreError::kWouldBlock);

  const uint64_t previous_size = file->size;
  file->size = std::max(previous_size, offset + data.size());
  accounting_.encode_change(fill, previous_size, *file, operations);
  mark_modified(lock, get_current_time(), *file);
  if (times != nullptr) {
    file->modify_time = times->modify_time;
    file->change_time = times->change_time;
  }
  if (!is_small) operations.write_data(file_id, offset, data);
  operations.put_metadata(*file);
  const LogPosition position = append_operations(lock, operations, call);
  if (fill.changed_count > 0) space.add_pending_growth(fill.changed_count * kBlockSize);
  return position;
}

}  // namespace rangefs
