#include "backup/backup_writer.h"

#include <fmt/format.h>

#include <deque>
#include <future>
#include <thread>

#include "backup/frame_parity.h"
#include "backup/store_access.h"
#include "base/time.h"
#include "replication/membership/replica_disk.h"
#include "storage/migration/legacy_records.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr size_t kRangeHeaderSize = 28;
/// Frames are read in parallel: scattered records cost one round trip to the device each.
constexpr size_t kMaxPendingFrameCount = 8;

/// Limits a backup to 100 MiB/s while the store logs more than 1,000 mutations a second. At full
/// speed, its reads queue in front of every log sync and cold read.
class BackupPacer {
 public:
  explicit BackupPacer(const Store& store) : store_(store) {}

  void wait_after_frame(size_t frame_size) {
    const TimePoint now = BootClock::now();
    if (const Duration elapsed = now - sample_time_; elapsed >= kSampleInterval) {
      const LogPosition position = store_.get_last_position();
      is_busy_ = std::cmp_greater(position - sample_position_, elapsed / kBusyMutationInterval);
      sample_position_ = position;
      sample_time_ = now;
    }
    if (!is_busy_) return;
    frame_time_ = std::max(
        now, frame_time_ + kMebibyteInterval * static_cast<int64_t>(frame_size) / (1 << 20));
    std::this_thread::sleep_for(frame_time_ - now);
  }

 private:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds{100};
  static constexpr Duration kBusyMutationInterval = std::chrono::milliseconds{1};
  static constexpr Duration kMebibyteInterval = std::chrono::milliseconds{10};

  const Store& store_;
  LogPosition sample_position_ = store_.get_last_position();
  TimePoint sample_time_ = BootClock::now();
  TimePoint frame_time_;
  bool is_busy_ = false;
};

struct PlannedRange {
  FileId file_id = 0;
  DataExtent extent;
  bool is_hole = false;
  bool is_lost = false;
};

class BackupWriter {
 public:
  BackupWriter(const LogStore& store, const StoreView& view, BackupSink write_bytes)
      : store_(store), view_(view), write_bytes_(write_bytes) {}

  IoResult<> write_backup(const BackupRequest& request) {
    const auto& [snapshot_name, base, lineage, base_epoch_start, base_epoch_id, wait_for_commit] =
        request;
    BackupHeader header{.backup_id = generate_random_id(),
                        .store_id = view_.get_store_id(),
                        .cursor = view_.get_cursor(),
                        .create_time = store_.get_current_time()};
    for (const NamedSnapshot& snapshot : store_.list_named_snapshots()) {
      if (snapshot.name == snapshot_name) header.create_time = snapshot.create_time;
    }
    if (base && base->store_id != header.store_id) {
      return make_io_error(IoErrorKind::kInvalid, "the base is a backup of another store");
    }
    if (base && view_.has_ancestor(base->cursor.position) &&
        store_.find_ancestry({base_epoch_id, base->cursor.position}) != Ancestry::kDiverged &&
        (!base_epoch_start || *base_epoch_start == find_epoch_start(base->cursor.position))) {
      header.base_backup_id = base->backup_id;
      base_position_ = base->cursor.position;
    }
    RANGEFS_RETURN_IF_ERROR(write_bytes_(kBackupSignature, progress_));
    const std::string header_payload =
        encode_xdr(header, base_position_ ? lineage : BackupLineage{});
    const std::string header_frame =
        encode_prefix(FrameKind::kHeader, header_payload, 0, kPrefixCopyMark) + header_payload;
    RANGEFS_RETURN_IF_ERROR(write_frame(header_frame));
    next_seed_ = header.backup_id + 1;
    const std::string header_copy = encode_value(
        BackupRow{kHeaderCopyKey, std::string(kHeaderCopyGapSize, '\0') + header_frame});
    RANGEFS_RETURN_IF_ERROR(
        write_frame(encode_prefix(FrameKind::kRows, header_copy, next_seed_++, 0) + header_copy));
    RANGEFS_RETURN_IF_ERROR(write_rows());
    progress_.total_file_count = files_.size();
    for (const auto& [file_id, size] : files_) {
      RANGEFS_RETURN_IF_ERROR(plan_file(file_id, size));
      ++progress_.copied_file_count;
    }
    RANGEFS_RETURN_IF_ERROR(start_frame(0));
    const FrameKind end_kind = has_lost_range_ ? FrameKind::kEndWithLosses : FrameKind::kEnd;
    return write_frame(encode_frame(end_kind, {}, next_seed_));
  }

 private:
  /// The first ancestor of the view in the epoch of `position`, which must be an ancestor.
  [[nodiscard]] LogPosition find_epoch_start(LogPosition position) const {
    for (uint64_t step = uint64_t{1} << (kEpochShift - 1); step > 0; step /= 2) {
      const LogPosition earlier = position - step;
      if (get_epoch(earlier) == get_epoch(position) && view_.has_ancestor(earlier)) {
        position = earlier;
      }
    }
    return position;
  }

  static std::string encode_prefix(FrameKind kind, std::string_view payload, uint64_t seed,
                                   FileId last_file_id) {
    const std::string fields = encode_value(FramePrefix{kind, static_cast<uint32_t>(payload.size()),
                                                        last_file_id, compute_checksum(payload)});
    return fields + encode_value(compute_checksum(fields, seed));
  }

  static std::string encode_frame(FrameKind kind, std::string_view payload, uint64_t seed,
                                  FileId last_file_id = 0) {
    const std::string prefix = encode_prefix(kind, payload, seed, last_file_id);
    std::string frame = prefix + std::string(kPrefixGapSize, '\0') + prefix;
    frame += payload;
    return frame;
  }

  IoResult<> write_frame(const IoResult<std::string>& frame) {
    RANGEFS_RETURN_IF_ERROR(frame);
    progress_.byte_count += frame->size();
    return write_bytes_(*frame, progress_);
  }

  /// Lock recovery records are left out: the locks may have other holders by the time of a restore.
  IoResult<> write_rows() {
    XdrWriter rows;
    uint64_t frame_number = 0;
    const auto flush_rows = [&]() -> IoResult<> {
      ++frame_number;
      for (uint64_t index = 0; index < kRowCopyCount; ++index) {
        RANGEFS_RETURN_IF_ERROR(write_frame(
            encode_frame(FrameKind::kRows, rows.get_bytes(), next_seed_++, frame_number)));
      }
      rows.truncate(0);
      return {};
    };
    RANGEFS_RETURN_IF_ERROR(
        view_.visit_rows([&](const MetadataKey& key, std::string_view value) -> IoResult<> {
          if (key.table == MetadataTable::kSettings || key.table == MetadataTable::kFiles ||
              decode_restore_mark(key, value)) {
            rows(BackupRow{key, value});
          }
          if (const auto file = decode_file_row(key, value);
              file && file->type == FileType::kRegular && file->size > 0) {
            files_.emplace_back(file->file_id, file->size);
          }
          return rows.get_size() < kTargetFrameSize ? IoResult<>{} : flush_rows();
        }));
    // A snapshot has no quotas or schedules, so every backup takes the current ones.
    for (const Quota& quota : store_.list_quotas()) {
      const MetadataKey key = make_quota_key(quota.target);
      if (key.table == UserQuotaRow::kTable || view_.get_metadata(key.id)) {
        rows(BackupRow{key, encode_value(quota.limits)});
      }
    }
    for (auto& [key, schedule] : store_.list_rows<SnapshotScheduleRow>()) {
      schedule.last_start_seconds = 0;  // A restored store has no snapshot.
      rows(BackupRow{make_row_key<SnapshotScheduleRow>(key), encode_value(schedule)});
    }
    rows(BackupRow{kEpochStartKey, encode_value(find_epoch_start(view_.get_cursor().position))});
    return flush_rows();
  }

  IoResult<> plan_file(FileId file_id, uint64_t size) {
    const auto ranges = base_position_ ? view_.list_changed_ranges(file_id, *base_position_)
                                       : std::vector<DataExtent>{{0, size}};
    if (!ranges) return describe_failure(file_id, ranges.error());
    // Reports progress, and notices a cancellation, also among files without changes.
    RANGEFS_RETURN_IF_ERROR(write_bytes_({}, progress_));
    DataExtent data;  // The first data extent that ends after the offset.
    for (const DataExtent& range : *ranges) {
      const uint64_t end_offset = range.offset + range.length;
      for (uint64_t offset = range.offset; offset < end_offset;) {
        if (data.offset + data.length <= offset) {
          const auto next = view_.find_data_extent(file_id, offset);
          if (!next) return describe_failure(file_id, next.error());
          data = next->length > 0 ? *next : DataExtent{size, 1};
        }
        const bool is_hole = offset < data.offset;
        if (!is_hole && data.length > kTargetFrameSize) {
          const uint64_t lost_end =
              std::min(end_offset, offset + view_.get_lost_length(file_id, offset));
          if (lost_end > offset) {
            RANGEFS_RETURN_IF_ERROR(
                plan_lost_range(file_id, std::exchange(offset, lost_end), lost_end));
            continue;
          }
        }
        const uint64_t part_end = std::min(
            end_offset,
            is_hole ? data.offset : std::min(data.offset + data.length, offset + kTargetFrameSize));
        if (!is_hole || base_position_) {
          RANGEFS_RETURN_IF_ERROR(plan_range({file_id, {offset, part_end - offset}, is_hole}));
        }
        offset = part_end;
      }
    }
    return {};
  }

  IoResult<> plan_lost_range(FileId file_id, uint64_t offset, uint64_t end_offset) {
    for (; offset < end_offset; offset += kMaxFrameSize) {
      RANGEFS_RETURN_IF_ERROR(
          plan_range({.file_id = file_id,
                      .extent = {offset, std::min(kMaxFrameSize, end_offset - offset)},
                      .is_lost = true}));
    }
    return {};
  }

  IoResult<> plan_range(const PlannedRange& range) {
    planned_ranges_.push_back(range);
    planned_size_ += kRangeHeaderSize + (range.is_hole || range.is_lost ? 0 : range.extent.length);
    return planned_size_ < kTargetFrameSize ? IoResult<>{} : start_frame(kMaxPendingFrameCount);
  }

  /// Starts reading the planned ranges, and writes frames until at most `pending_count` remain.
  IoResult<> start_frame(size_t pending_count) {
    if (!planned_ranges_.empty()) {
      store_.yield_to_requests();
      pending_frames_.push_back(std::async(std::launch::async, &BackupWriter::read_frame, this,
                                           std::exchange(planned_ranges_, {}), next_seed_++));
      pacer_.wait_after_frame(std::exchange(planned_size_, 0));
    }
    for (; pending_frames_.size() > pending_count; pending_frames_.pop_front()) {
      RANGEFS_RETURN_IF_ERROR(write_frame(pending_frames_.front().get()));
    }
    return {};
  }

  [[nodiscard]] IoResult<std::string> read_frame(const std::vector<PlannedRange>& ranges,
                                                 uint64_t seed) {
    XdrWriter payload;
    std::string buffer;
    for (const PlannedRange& range : ranges) {
      const auto add_range = [&](DataExtent part, std::string_view data) {
        const bool is_lost = !range.is_hole && data.empty();
        if (is_lost) has_lost_range_ = true;
        payload(BackupRange{range.file_id, part.offset, part.length, data, is_lost});
        return IoResult<>{};
      };
      const auto read =
          range.is_hole || range.is_lost
              ? add_range(range.extent, {})
              : visit_readable_parts(view_, range.file_id, range.extent, buffer, add_range);
      if (!read) return describe_failure(range.file_id, read.error());
    }
    buffer.assign(payload.get_bytes());
    append_parity(buffer);
    return encode_frame(FrameKind::kData, buffer, seed, ranges.back().file_id);
  }

  [[nodiscard]] tl::unexpected<IoError> describe_failure(FileId file_id,
                                                         const IoError& error) const {
    const std::vector<std::string> paths = store_.list_paths(file_id);
    return make_io_error(error.kind, "cannot read {}: {}",
                         paths.empty() ? fmt::format("file {}", file_id) : paths.front(),
                         error.message);
  }

  const LogStore& store_;
  const StoreView& view_;
  BackupSink write_bytes_;
  BackupPacer pacer_{store_};
  std::optional<LogPosition> base_position_;
  std::vector<std::pair<FileId, uint64_t>> files_;  ///< With their sizes.
  SnapshotProgress progress_;
  uint64_t next_seed_ = 0;
  std::vector<PlannedRange> planned_ranges_;
  size_t planned_size_ = 0;
  std::atomic<bool> has_lost_range_ = false;
  std::deque<std::future<IoResult<std::string>>> pending_frames_;
};

}  // namespace

IoResult<> write_backup(LogStore& store, const BackupRequest& request, BackupSink write_bytes) {
  const auto view = store.open_view(request.snapshot_name);
  RANGEFS_RETURN_IF_ERROR(view);
  if (request.wait_for_commit) {
    RANGEFS_RETURN_IF_ERROR(request.wait_for_commit((*view)->get_cursor().position));
  }
  return BackupWriter{store, **view, write_bytes}.write_backup(request);
}

}  // namespace rangefs
