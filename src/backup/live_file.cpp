#include "backup/live_file.h"

#include <future>
#include <thread>

#include "backup/backup_omissions.h"
#include "backup/backup_view.h"
#include "backup/store_access.h"
#include "storage/disk.h"

namespace rangefs {
namespace {

enum class CopyMode : uint8_t { kCompare, kWrite };

/// Comparing this much costs less than the read and the stable write of a separate range.
constexpr uint64_t kMaxComparedGapSize = 64 << 10;

/// `ranges` must ascend.
std::vector<DataExtent> merge_nearby_ranges(const std::vector<DataExtent>& ranges) {
  std::vector<DataExtent> merged;
  for (const DataExtent& range : ranges) {
    if (!merged.empty() &&
        range.offset <= merged.back().offset + merged.back().length + kMaxComparedGapSize) {
      merged.back().length = range.offset + range.length - merged.back().offset;
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

class DifferenceCopier {
 public:
  DifferenceCopier(const StoreView& source, FileId file_id, const client::File& target,
                   uint64_t target_size, absl::FunctionRef<IoResult<>()> on_first_change,
                   TransferReport& report, CopyMode mode)
      : source_(source),
        verified_source_(dynamic_cast<const VerifiedView*>(&source)),
        file_id_(file_id),
        target_(target),
        target_size_(target_size),
        on_first_change_(on_first_change),
        report_(report),
        mode_(mode) {}

  IoResult<> begin_change() {
    return std::exchange(outcome_.has_changed, true) ? IoResult<>{} : on_first_change_();
  }

  IoResult<> copy_file(uint64_t size, const std::optional<std::vector<DataExtent>>& changes) {
    outcome_.has_wrong_data = is_source_partly_restored();
    if (target_size_ != size) {
      RANGEFS_RETURN_IF_ERROR(begin_change());
      if (mode_ == CopyMode::kWrite)
        RANGEFS_RETURN_IF_ERROR(convert_result(target_.set_size(size)));
    }
    const uint64_t tail_offset = changes ? target_size_ / kBlockSize * kBlockSize : 0;
    const bool has_tail = !changes || target_size_ < size;
    for (const DataExtent& range :
         merge_nearby_ranges(changes.value_or(std::vector<DataExtent>{}))) {
      RANGEFS_RETURN_IF_ERROR(copy_range(
          range.offset, std::min(range.offset + range.length, has_tail ? tail_offset : size)));
    }
    if (has_tail) RANGEFS_RETURN_IF_ERROR(copy_range(tail_offset, size));
    if (mode_ == CopyMode::kCompare || !outcome_.has_changed || target_size_ > size ||
        size == Store::kMaxFileSize)
      return {};
    // A damaged index node also covers blocks past the end, which only a truncation clears.
    RANGEFS_RETURN_IF_ERROR(convert_result(target_.set_size(size + 1)));
    return convert_result(target_.set_size(size)).map([](const client::Attributes&) {});
  }

  /// Ranges must ascend.
  IoResult<> copy_range(uint64_t offset, uint64_t end_offset) {
    while (offset < end_offset) {
      if (offset >= source_data_.end) {
        const auto extent = source_.find_data_extent(file_id_, offset);
        RANGEFS_RETURN_IF_ERROR(extent);
        source_data_ = extent->length > 0 ? Span{extent->offset, extent->offset + extent->length}
                                          : Span{UINT64_MAX, UINT64_MAX};
      }
      const uint64_t data_offset = std::clamp(source_data_.offset, offset, end_offset);
      const uint64_t data_end = std::min(source_data_.end, end_offset);
      // Also past the former end of the target, which a damaged index node may cover.
      RANGEFS_RETURN_IF_ERROR(clear_range(offset, data_offset));
      for (offset = data_offset; offset < data_end;) {
        // A damaged frame or index node also loses the holes in its range, which can be terabytes.
        if (const uint64_t lost_length =
                std::min(source_.get_lost_length(file_id_, offset), data_end - offset);
            lost_length > kMaxFrameSize) {
          add_damage({offset, lost_length});
          outcome_.has_wrong_data = true;
          offset += lost_length;
          continue;
        }
        const size_t length = std::min<uint64_t>(data_end - offset, kCopyBufferSize);
        RANGEFS_RETURN_IF_ERROR(
            visit_readable_parts(source_, file_id_, {offset, length}, buffer_,
                                 std::bind_front(&DifferenceCopier::copy_data, this)));
        offset += length;
      }
    }
    return {};
  }

  [[nodiscard]] bool is_source_partly_restored() const {
    return verified_source_ != nullptr && verified_source_->is_partly_restored(file_id_);
  }

  [[nodiscard]] CopyOutcome get_outcome() const { return outcome_; }
  /// The first byte of the source that could not be read, and the number of such bytes.
  [[nodiscard]] DataExtent get_damage() const { return damage_; }

 private:
  void add_damage(DataExtent range) {
    if (damage_.length == 0) damage_.offset = range.offset;
    damage_.length += range.length;
    outcome_.has_source_damage = true;
  }

  IoResult<> clear_range(uint64_t offset, uint64_t end_offset) {
    if (offset >= end_offset) return {};
    if (next_target_data_ <= offset) {
      const client::Result<uint64_t> found = target_.find_data(offset);
      if (!found && get_errno(found.error()) != ENXIO)
        RANGEFS_RETURN_IF_ERROR(convert_result(found));
      next_target_data_ = found.value_or(UINT64_MAX);
    }
    if (next_target_data_ >= end_offset) return {};
    RANGEFS_RETURN_IF_ERROR(begin_change());
    if (mode_ == CopyMode::kCompare) return {};
    return convert_result(target_.deallocate({offset, end_offset - offset}));
  }

  /// Whether the target's block at `offset` is not known to have data. Offsets must ascend.
  bool may_be_hole(uint64_t offset) {
    if (offset >= target_size_) return true;
    if (offset >= target_run_end_) {
      const uint64_t data_offset = target_.find_data(offset).value_or(target_size_);
      is_target_run_hole_ = data_offset > offset;
      target_run_end_ =
          is_target_run_hole_ ? data_offset : target_.find_hole(offset).value_or(offset);
    }
    return is_target_run_hole_;
  }

  IoResult<> copy_data(DataExtent part, std::string_view expected) {
    const uint64_t offset = part.offset;
    const size_t length = part.length;
    if (expected.empty()) {
      add_damage(part);
      std::byte byte{};
      for (size_t start = 0; start < length && !outcome_.has_wrong_data; start += kBlockSize) {
        outcome_.has_wrong_data = target_.read(offset + start, {&byte, 1}).has_value();
      }
      return {};
    }
    current_.assign(length, '\0');
    const bool is_comparable =
        offset < target_size_ &&
        target_.read(offset, std::as_writable_bytes(std::span{current_})).value_or(0) == length;
    const auto is_block_equal = [&](size_t start) {
      return is_comparable && expected.compare(start, kBlockSize, current_, start, kBlockSize) == 0;
    };
    std::vector<std::pair<DataExtent, std::future<client::Result<void>>>> writes;
    for (size_t start = 0; start < length; start += kBlockSize) {
      size_t end = start;
      while (end < length && !is_block_equal(end)) end = std::min(end + kBlockSize, length);
      if (end == start) continue;
      RANGEFS_RETURN_IF_ERROR(begin_change());
      outcome_.written_bytes += end - start;
      if (mode_ == CopyMode::kCompare) {
        for (size_t index = start; index < end; index += kBlockSize) {
          const std::string_view block = std::string_view{current_}.substr(index, kBlockSize);
          if (block.find_first_not_of('\0') == block.npos && may_be_hole(offset + index))
            outcome_.growth_bytes += kBlockSize;
        }
        start = end;
        continue;
      }
      const auto promise = std::make_shared<std::promise<client::Result<void>>>();
      writes.emplace_back(DataExtent{start, end - start}, promise->get_future());
      target_.write_async(
          offset + start, std::as_bytes(std::span{expected}.subspan(start, end - start)),
          client::Stability::kStable,
          [promise](const client::Result<void>& result) { promise->set_value(result); });
      report_.add_bytes(end - start);
      start = end;
    }
    for (const auto& [range, write] : writes) write.wait();  // They refer to the buffer.
    for (auto& [range, write] : writes) {
      RANGEFS_RETURN_IF_ERROR(retry_write(write.get(), offset + range.offset,
                                          expected.substr(range.offset, range.length)));
    }
    return {};
  }

  /// A nearly full store can refuse a write while it frees blocks.
  IoResult<> retry_write(client::Result<void> result, uint64_t offset,
                         std::string_view data) const {
    const TimePoint deadline = BootClock::now() + kFreeSpaceTimeout;
    while (!result && get_errno(result.error()) == ENOSPC && BootClock::now() < deadline) {
      std::this_thread::sleep_for(kFreeSpacePollInterval);
      result = target_.write(offset, std::as_bytes(std::span{data}), client::Stability::kStable);
    }
    return convert_result(result);
  }

  struct Span {
    uint64_t offset = 0;
    uint64_t end = 0;
  };

  const StoreView& source_;
  const VerifiedView* verified_source_;  ///< Null for a snapshot.
  FileId file_id_;
  const client::File& target_;
  uint64_t target_size_;  ///< Before the restore.
  absl::FunctionRef<IoResult<>()> on_first_change_;
  TransferReport& report_;
  CopyMode mode_;
  uint64_t next_target_data_ = 0;  ///< The target has a hole from the last range up to here.
  uint64_t target_run_end_ = 0;    ///< Of the data or hole that `may_be_hole` has found last.
  bool is_target_run_hole_ = false;
  Span source_data_;  ///< The source's data at or after the last range. A search for it is slow.
  CopyOutcome outcome_;
  DataExtent damage_;
  std::string buffer_;
  std::string current_;
};

}  // namespace

IoResult<CopyOutcome> copy_differences(const StoreView& source, const FileMetadata& file,
                                       const client::File& target, uint64_t target_size,
                                       const std::optional<std::vector<DataExtent>>& changes,
                                       absl::FunctionRef<IoResult<>()> on_first_change,
                                       std::string_view target_path, TransferReport& report) {
  DifferenceCopier copier(source, file.file_id, target, target_size, on_first_change, report,
                          CopyMode::kWrite);
  RANGEFS_RETURN_IF_ERROR(copier.copy_file(file.size, changes));
  if (const DataExtent damage = copier.get_damage(); damage.length > 0) {
    report.add_problem(
        fmt::format("{}: {} bytes, the first at offset {}, are damaged in the snapshot or backup "
                    "and were not restored; restore the file from another one",
                    target_path, damage.length, damage.offset));
  }
  if (copier.is_source_partly_restored())
    report.add_problem(describe_partly_restored_file(target_path));
  return copier.get_outcome();
}

IoResult<CopyOutcome> compare_contents(const StoreView& source, const FileMetadata& file,
                                       const client::File& target, uint64_t target_size,
                                       const std::optional<std::vector<DataExtent>>& changes,
                                       TransferReport& report) {
  const auto ignore_change = [] { return IoResult<>{}; };
  DifferenceCopier copier(source, file.file_id, target, target_size, ignore_change, report,
                          CopyMode::kCompare);
  RANGEFS_RETURN_IF_ERROR(copier.copy_file(file.size, changes));
  return copier.get_outcome();
}

}  // namespace rangefs
