// Files are copied one by one while they change, and every mutation since the start of the copy is
// interleaved in log order. A mutation is sent only after it has reached the data files, so each
// copied row or extent is at least as new as the mutations before it in the stream. Operations do
// not depend on the state, so the mutations after it make the copy exact at the final cursor.

#include "storage/log_store_impl.h"
#include "storage/snapshot_format.h"

namespace rangefs {
namespace {

constexpr size_t kLogBytesPerChunk = size_t{3} << 20;
constexpr size_t kFileBytesPerChunk = size_t{1} << 20;
constexpr size_t kEntriesPerStep = 256;
constexpr size_t kReadAheadExtentCount = 32;

class SnapshotReaderImpl final : public SnapshotReader {
 public:
  SnapshotReaderImpl(Disk& disk, const StoreState& state, CommitPipeline& pipeline)
      : disk_(disk),
        state_(state),
        pipeline_(pipeline),
        cursor_(pipeline.get_applied_cursor()),
        file_ids_(state.files.find_files([](const FileMetadata&) { return true; })) {}

  IoResult<> compare_manifest(std::string_view manifest) {
    XdrReader reader{manifest};
    while (!reader.get_remaining().empty()) {
      const auto entry = reader.read_value<ManifestEntry>();
      if (!reader.is_valid()) {
        return make_io_error(IoErrorKind::kInvalid, "the snapshot manifest is truncated");
      }
      const auto file = state_.files.get_metadata(entry.file_id);
      if (file && compute_checksum(encode_value(*file)) == entry.row_checksum) {
        current_file_ids_.insert(entry.file_id);
      } else {
        outdated_file_ids_.push_back(entry.file_id);
      }
    }
    return {};
  }

  IoResult<std::string> read_chunk() override {
    if (is_complete_) return std::string{};
    operations_.clear();
    if (!outdated_file_ids_.empty()) {
      discard_outdated_files();
    } else if (end_position_) {
      RANGEFS_RETURN_IF_ERROR(pipeline_.wait_until_applied(*end_position_));
      RANGEFS_RETURN_IF_ERROR(copy_log(*end_position_));
      is_complete_ = cursor_.position >= *end_position_;
    } else {
      RANGEFS_RETURN_IF_ERROR(copy_log(pipeline_.get_applied_cursor().position));
      // The log has priority, because writers overwrite it.
      if (get_chunk_size() < kLogBytesPerChunk) RANGEFS_RETURN_IF_ERROR(copy_state());
    }
    XdrWriter writer;
    writer(SnapshotChunk{.index = chunk_count_++,
                         .is_last = is_complete_,
                         .cursor = cursor_,
                         .operations = operations_.get_bytes()});
    writer(compute_checksum(writer.get_bytes()));
    byte_count_ += writer.get_size();
    return std::string{writer.get_bytes()};
  }

  [[nodiscard]] SnapshotProgress get_progress() const override {
    return {file_index_, file_ids_.size(), byte_count_};
  }

 private:
  [[nodiscard]] size_t get_chunk_size() const { return operations_.get_bytes().size(); }

  void discard_outdated_files() {
    while (!outdated_file_ids_.empty() && get_chunk_size() < kFileBytesPerChunk) {
      operations_.truncate_data(outdated_file_ids_.back(), 0);
      outdated_file_ids_.pop_back();
    }
  }

  /// Precondition: `applied_position` is applied. A batch is applied as a whole.
  IoResult<> copy_log(LogPosition applied_position) {
    while (cursor_.position < applied_position && get_chunk_size() < kLogBytesPerChunk) {
      auto batch = pipeline_.read_batch(cursor_);
      RANGEFS_RETURN_IF_ERROR(batch);
      while (const auto mutation = take_mutation(batch->bytes)) {
        operations_.append_encoded(mutation->operations);
      }
      cursor_ = batch->last;
    }
    return {};
  }

  IoResult<> copy_state() {
    const size_t size_limit = get_chunk_size() + kFileBytesPerChunk;
    while (get_chunk_size() < size_limit && !end_position_) {
      if (file_index_ == file_ids_.size()) {
        copy_client_rows(size_limit);
        continue;
      }
      read_ahead();
      const auto has_more = copy_file_part(file_ids_[file_index_]);
      RANGEFS_RETURN_IF_ERROR(has_more);
      if (!*has_more) {
        ++file_index_;
        file_offset_ = 0;
      }
    }
    return {};
  }

  /// Keeps reads of the next extents in flight. Scattered records would otherwise cost one round
  /// trip to the device each.
  void read_ahead() {
    const std::pair copy_position{file_index_, file_offset_};
    while (!read_ahead_positions_.empty() && read_ahead_positions_.front() < copy_position) {
      read_ahead_positions_.pop_front();
    }
    auto& [index, offset] = read_ahead_position_ = std::max(read_ahead_position_, copy_position);
    while (read_ahead_positions_.size() < kReadAheadExtentCount && index < file_ids_.size()) {
      const FileId file_id = file_ids_[index];
      const auto file = state_.files.get_metadata(file_id);
      DataExtent extent;
      if (file && file->space_used > 0 && !current_file_ids_.contains(file_id)) {
        extent = disk_.find_data_extent(file_id, offset).value_or(DataExtent{});
      }
      if (extent.length == 0) {
        read_ahead_position_ = {index + 1, 0};
        continue;
      }
      extent.length = std::min<uint64_t>(extent.length, kFileBytesPerChunk);
      disk_.read_ahead(file_id, extent);
      read_ahead_positions_.emplace_back(index, extent.offset);
      offset = extent.offset + extent.length;
    }
  }

  /// Returns whether more of the file remains.
  IoResult<bool> copy_file_part(FileId file_id) {
    const auto file = state_.files.get_metadata(file_id);
    if (!file) return false;
    if (file_offset_ == 0) operations_.put_metadata(*file);
    if (const auto target = state_.files.read_symlink(file_id)) {
      operations_.put_row(make_file_key(file_id, kSymlinkChildId), *target);
    }
    if (const auto entries = state_.files.list_directory(file_id, file_offset_, kEntriesPerStep)) {
      for (const StoredEntry& entry : *entries) {
        operations_.put_value(make_file_key(file_id, entry.cookie),
                              EntryRow{entry.file_id, entry.name});
        file_offset_ = entry.cookie;
      }
      return !entries->empty();
    }
    if (file->type != FileType::kRegular || file->size == 0 ||
        current_file_ids_.contains(file_id)) {
      return false;
    }
    if (file_offset_ == 0) operations_.truncate_data(file_id, file->size);
    const auto extent = disk_.find_data_extent(file_id, file_offset_);
    RANGEFS_RETURN_IF_ERROR(extent);
    if (extent->length == 0) return false;
    buffer_.resize(std::min<uint64_t>(extent->length, kFileBytesPerChunk));
    RANGEFS_RETURN_IF_ERROR(disk_.read_data(file_id, extent->offset, buffer_, ReadMode::kBlocking));
    operations_.write_data(file_id, extent->offset, buffer_);
    file_offset_ = extent->offset + buffer_.size();
    return true;
  }

  /// Copies part of one client record or, after the last one, the settings.
  void copy_client_rows(size_t size_limit) {
    const CommitPipeline::Lock lock{pipeline_};
    const auto client = state_.clients.lower_bound(next_record_id_);
    if (client != state_.clients.end() && !has_copied_clients_) {
      const auto& [record_id, record] = *client;
      if (record_id != next_record_id_) next_client_file_id_ = 0;
      next_record_id_ = record_id;
      operations_.put_row(make_client_key(record_id), record.identity);
      for (auto file_id = record.file_ids.lower_bound(next_client_file_id_);
           file_id != record.file_ids.end(); ++file_id) {
        next_client_file_id_ = *file_id;
        if (get_chunk_size() >= size_limit) return;
        operations_.put_row(make_client_file_key(record_id, *file_id), {});
      }
      next_client_file_id_ = 0;
      has_copied_clients_ = next_record_id_++ == UINT64_MAX;
      return;
    }
    operations_.put_value(kStoreIdKey, state_.store_id);
    operations_.put_value(kNextFileIdKey, state_.next_file_id);
    operations_.put_value(kLeaseSecondsKey, state_.lease_seconds);
    end_position_ = pipeline_.get_last_position();
  }

  Disk& disk_;
  const StoreState& state_;
  CommitPipeline& pipeline_;
  LogCursor cursor_;
  const std::vector<FileId> file_ids_;
  absl::btree_set<FileId> current_file_ids_;
  std::vector<FileId> outdated_file_ids_;

  size_t file_index_ = 0;
  uint64_t file_offset_ = 0;                         ///< A byte offset, or in a directory a cookie.
  std::pair<size_t, uint64_t> read_ahead_position_;  ///< A file index and an offset.
  std::deque<std::pair<size_t, uint64_t>> read_ahead_positions_;
  uint64_t next_record_id_ = 0;
  FileId next_client_file_id_ = 0;
  bool has_copied_clients_ = false;
  std::optional<LogPosition> end_position_;
  bool is_complete_ = false;

  uint64_t chunk_count_ = 0;
  uint64_t byte_count_ = 0;
  OperationWriter operations_;
  std::string buffer_;
};

}  // namespace

IoResult<std::unique_ptr<SnapshotReader>> LogStoreImpl::create_snapshot(std::string_view manifest) {
  auto reader = std::make_unique<SnapshotReaderImpl>(*disk_, state_, *pipeline_);
  RANGEFS_RETURN_IF_ERROR(reader->compare_manifest(manifest));
  return reader;
}

}  // namespace rangefs
