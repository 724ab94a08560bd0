#include "backup/backup_file.h"

#include <sys/stat.h>

#include "backup/frame_parity.h"
#include "storage/file_io.h"
#include "storage/schema/table_registry.h"

namespace rangefs {
namespace {

/// Before version 4, the only end frame with the checksum seed `seed`, if `bytes` have most of its
/// checksum. The other fields prove nothing, because they also match if earlier frames are missing.
std::optional<FramePrefix> recover_end_prefix(std::string_view bytes, uint64_t seed) {
  constexpr size_t kMinMatchCount = 6;
  bytes.remove_prefix(bytes.size() - sizeof(uint64_t));
  for (const FrameKind kind : {FrameKind::kEnd, FrameKind::kEndWithLosses}) {
    const FramePrefix prefix{.kind = kind, .payload_checksum = compute_checksum({})};
    const std::string checksum = encode_value(compute_checksum(encode_value(prefix), seed));
    size_t match_count = 0;
    for (size_t index = 0; index < checksum.size(); ++index) {
      if (bytes[index] == checksum[index]) ++match_count;
    }
    if (match_count >= kMinMatchCount) return prefix;
  }
  return std::nullopt;
}

}  // namespace

IoResult<BackupFile> BackupFile::open(const std::filesystem::path& path, Observer observer) {
  if (path == "-") {
    return open({stdin, [](FILE*) { return 0; }}, "standard input", std::move(observer));
  }
  StdioFile input{std::fopen(path.c_str(), "re"), std::fclose};
  if (!input) return make_system_error(errno, "open", path.native());
  return open(std::move(input), path, std::move(observer));
}

IoResult<BackupFile> BackupFile::open(StdioFile input, std::string name, Observer observer) {
  BackupFile file{std::move(input), std::move(name), std::move(observer)};
  RANGEFS_RETURN_IF_ERROR(file.read_header());
  return file;
}

IoResult<> BackupFile::read_header() {
  IoResult<> read = read_bytes(kBackupSignature.size());
  if (!read && read.error().kind != IoErrorKind::kCorrupt) return read;
  if (buffer_ == kVersion1BackupSignature) return {};
  is_version2_ = buffer_ == kVersion2BackupSignature;
  if (buffer_ == kBackupSignature || buffer_ == kVersion3BackupSignature || is_version2_) {
    read = read_prefix().and_then([&] { return read_header_payload(); });
    if (read || read.error().kind != IoErrorKind::kCorrupt) return read;
  } else {
    read = make_io_error(IoErrorKind::kInvalid,
                         "{} is not a rangefs backup of format version 1 to 4; if it is "
                         "compressed, decompress it first",
                         name_);
  }
  if (!read_header_copy()) return read;
  data_status_ = make_io_error(IoErrorKind::kCorrupt, "{} is damaged in its header", name_);
  return {};
}

IoResult<> BackupFile::read_header_payload() {
  RANGEFS_RETURN_IF_ERROR(read_payload());
  XdrReader reader{buffer_};
  if (prefix_.kind != FrameKind::kHeader || !reader(header_.emplace()) ||
      (!is_version2_ && !reader(lineage_)) || !reader.get_remaining().empty()) {
    return make_damage_error();
  }
  has_prefix_copies_ = prefix_.last_file_id == kPrefixCopyMark;
  return {};
}

bool BackupFile::read_header_copy() {
  is_version2_ = false;
  header_.reset();
  if (!read_bytes(FramePrefix::kEncodedSize) ||
      !find_prefix(0, 2 * kHeaderCopyGapSize + PATH_MAX) || !read_header_payload()) {
    return false;
  }
  frame_count_ = 2;
  // At any other offset, the input only contains a backup, as an archive does.
  const size_t frame_size = FramePrefix::kEncodedSize + std::exchange(prefix_.payload_size, 0);
  return read_size_ == kBackupSignature.size() + 2 * frame_size + FramePrefix::kEncodedSize +
                           encode_value(BackupRow{}).size() + kHeaderCopyGapSize;
}

bool BackupFile::is_regular_file() const {
  struct stat status {};
  return fstat(fileno(input_.get()), &status) == 0 && S_ISREG(status.st_mode);
}

std::string BackupFile::read_last_prefix() const {
  struct stat status {};
  std::string bytes(FramePrefix::kEncodedSize, '\0');
  const bool is_read = fstat(fileno(input_.get()), &status) == 0 &&
                       read_fully(fileno(input_.get()), status.st_size - bytes.size(), bytes);
  return is_read ? bytes : "";
}

bool BackupFile::has_complete_end() const {
  FramePrefix prefix;
  return XdrReader{read_last_prefix()}(prefix) && prefix.kind == FrameKind::kEnd &&
         prefix.payload_size == 0 && prefix.payload_checksum == compute_checksum({});
}

/// Other bytes may follow, such as a tape's padding or the former contents of a device.
IoResult<> BackupFile::check_no_backup_follows() {
  constexpr size_t kMaxPaddingSize = size_t{1} << 20;
  std::string bytes(kMaxPaddingSize + kBackupSignature.size(), '\0');
  bytes.resize(std::fread(bytes.data(), 1, bytes.size(), input_.get()));
  const auto contains_signature = [&](std::string_view signature) {
    return bytes.find(signature) != std::string::npos;
  };
  if (std::ranges::none_of(std::array{kBackupSignature, kVersion3BackupSignature,
                                      kVersion2BackupSignature, kVersion1BackupSignature},
                           contains_signature)) {
    return {};
  }
  return make_io_error(IoErrorKind::kInvalid,
                       "{} holds more than one backup; pass each in a file or pipe of its own",
                       name_);
}

IoResult<> BackupFile::read_bytes(size_t size) {
  buffer_.resize(size);
  if (std::fread(buffer_.data(), 1, size, input_.get()) == size) {
    read_size_ += size;
    return observer_ ? observer_(buffer_) : IoResult<>{};
  }
  if (std::ferror(input_.get()) != 0) return make_system_error(errno, "read", name_);
  return make_io_error(IoErrorKind::kCorrupt, "{} is incomplete", name_);
}

tl::unexpected<IoError> BackupFile::make_damage_error() const {
  return make_io_error(IoErrorKind::kCorrupt, "{} is damaged in frame {}", name_, frame_count_);
}

bool BackupFile::decode_prefix(std::string_view bytes, uint64_t frame_index) {
  const uint64_t seed = header_ ? header_->backup_id + frame_index : 0;
  uint64_t checksum = 0;
  return XdrReader{bytes}(prefix_, checksum) && prefix_.payload_size <= kMaxFrameSize &&
         checksum == compute_checksum(bytes.substr(0, bytes.size() - sizeof(checksum)), seed);
}

IoResult<bool> BackupFile::read_prefix_copy(bool is_original_intact) {
  const uint64_t frame_index = frame_count_ - 1;
  if (!has_prefix_copies_ || frame_index < kFirstPrefixCopyIndex) return is_original_intact;
  const FramePrefix original = prefix_;
  RANGEFS_RETURN_IF_ERROR(read_bytes(kPrefixGapSize + FramePrefix::kEncodedSize));
  const bool is_gap_intact = buffer_.find_first_not_of('\0') >= kPrefixGapSize;
  const bool is_copy_intact = decode_prefix(buffer_.erase(0, kPrefixGapSize), frame_index);
  if (is_original_intact) prefix_ = original;
  if (!(is_original_intact && is_gap_intact && is_copy_intact) && data_status_) {
    data_status_ = make_damage_error();
  }
  return is_original_intact || is_copy_intact;
}

IoResult<bool> BackupFile::try_read_prefix() {
  RANGEFS_RETURN_IF_ERROR(read_bytes(FramePrefix::kEncodedSize));
  return read_prefix_copy(decode_prefix(buffer_, frame_count_++));
}

IoResult<> BackupFile::read_prefix() {
  const IoResult<bool> is_intact = try_read_prefix();
  RANGEFS_RETURN_IF_ERROR(is_intact);
  if (!*is_intact) return make_damage_error();
  return {};
}

bool BackupFile::find_prefix(uint64_t frame_index, size_t max_size) {
  constexpr size_t kXdrAlignment = 4;
  std::string window = buffer_;
  for (size_t size = 0; size < max_size && read_bytes(kXdrAlignment); size += kXdrAlignment) {
    window.erase(0, kXdrAlignment).append(buffer_);
    if (decode_prefix(window, frame_index)) return true;
  }
  return false;
}

IoResult<bool> BackupFile::read_next_intact_prefix() {
  if (IoResult<bool> is_intact = try_read_prefix(); !is_intact || *is_intact) return is_intact;
  if (data_status_) data_status_ = make_damage_error();
  if (const auto end = recover_end_prefix(buffer_, header_->backup_id + frame_count_ - 1)) {
    prefix_ = *end;
    return true;
  }
  if (!find_prefix(frame_count_, kMaxFrameSize)) return make_damage_error();
  ++frame_count_;
  return read_prefix_copy(true).map([](bool) { return false; });
}

IoResult<bool> BackupFile::read_data_payload() {
  RANGEFS_RETURN_IF_ERROR(read_bytes(prefix_.payload_size));
  const size_t parity_size = prefix_.kind == FrameKind::kData ? kParitySize : 0;
  if (buffer_.size() < parity_size) return make_damage_error();
  if (compute_checksum(buffer_) != prefix_.payload_checksum) {
    if (data_status_) data_status_ = make_damage_error();
    if (parity_size == 0 || !repair_payload(buffer_, prefix_.payload_checksum)) return false;
  }
  buffer_.resize(buffer_.size() - parity_size);
  return true;
}

IoResult<> BackupFile::read_payload() {
  RANGEFS_RETURN_IF_ERROR(read_bytes(prefix_.payload_size));
  if (compute_checksum(buffer_) != prefix_.payload_checksum) return make_damage_error();
  return {};
}

IoResult<> BackupFile::skip_payload() {
  if (fseeko(input_.get(), prefix_.payload_size, SEEK_CUR) == 0) return {};
  return read_bytes(prefix_.payload_size);
}

IoResult<> BackupFile::visit_payload_rows(StoreView::RowVisitor visitor) {
  for (XdrReader reader{buffer_}; !reader.get_remaining().empty();) {
    BackupRow row;
    if (!reader(row)) return make_damage_error();
    if (row.key == kHeaderCopyKey) continue;
    if (row.key == kEpochStartKey) {
      if (!decode_value(row.value, epoch_start_.emplace())) return make_damage_error();
      continue;
    }
    if (const auto id = decode_epoch_row(row.key, row.value);
        id && (epoch_ids_.empty() || epoch_ids_.back().epoch < id->epoch)) {
      epoch_ids_.push_back(*id);
    }
    if (const auto file = decode_file_row(row.key, row.value);
        file && file->type == FileType::kRegular) {
      file_sizes_.emplace(file->file_id, file->size);
    }
    RANGEFS_RETURN_IF_ERROR(check_table_is_known(row.key.table));
    RANGEFS_RETURN_IF_ERROR(visitor(row.key, row.value));
  }
  return {};
}

IoResult<> BackupFile::visit_rows(StoreView::RowVisitor visitor) {
  for (uint64_t visited_number = 0;;) {
    const IoResult<bool> is_consecutive = read_next_intact_prefix();
    RANGEFS_RETURN_IF_ERROR(is_consecutive);
    if (prefix_.kind != FrameKind::kRows) {
      const uint64_t first_data_index = 2 + kRowCopyCount * visited_number;
      has_skipped_data_frame_ = !*is_consecutive && frame_count_ - 1 != first_data_index;
      // The epoch's start is the last row, so it proves that no damaged frame had further ones.
      return epoch_start_ ? IoResult<>{} : data_status_;
    }
    const uint64_t frame_number = prefix_.last_file_id;
    if (frame_number > visited_number + 1) return make_damage_error();
    // A frame without a number does not tell whether the damaged one had a copy.
    if (frame_number == 0) RANGEFS_RETURN_IF_ERROR(data_status_);
    RANGEFS_RETURN_IF_ERROR(read_bytes(prefix_.payload_size));
    if (compute_checksum(buffer_) != prefix_.payload_checksum) {
      if (data_status_) data_status_ = make_damage_error();
    } else if (frame_number == 0 || frame_number > visited_number) {
      RANGEFS_RETURN_IF_ERROR(visit_payload_rows(visitor));
      visited_number = frame_number;
    }
  }
}

IoResult<> BackupFile::visit_payload_ranges(RangeVisitor visitor) {
  for (XdrReader reader{buffer_}; !reader.get_remaining().empty();) {
    BackupRange range;
    if (!reader(range.file_id, range.offset, range.length, range.data) ||
        (!is_version2_ && !reader(range.is_lost)) ||
        (!range.data.empty() && range.data.size() != range.length) ||
        range.offset > Store::kMaxFileSize ||
        range.length > (range.is_lost ? kMaxFrameSize : Store::kMaxFileSize)) {
      return make_damage_error();
    }
    RANGEFS_RETURN_IF_ERROR(visitor(range));
  }
  return {};
}

IoResult<> BackupFile::visit_lost_ranges(DataPosition start, DataPosition end,
                                         RangeVisitor visitor) {
  for (auto file = file_sizes_.lower_bound(start.first);
       file != file_sizes_.end() && file->first <= end.first; ++file) {
    const auto [file_id, size] = *file;
    const uint64_t offset = file_id == start.first ? start.second : 0;
    const uint64_t end_offset = file_id == end.first ? std::min(end.second, size) : size;
    if (offset >= end_offset) continue;
    RANGEFS_RETURN_IF_ERROR(visitor({file_id, offset, end_offset - offset, {}, true}));
  }
  return {};
}

IoResult<> BackupFile::visit_ranges(const FileIdSet* file_ids, RangeVisitor visitor) {
  constexpr DataPosition kLastPosition{UINT64_MAX, UINT64_MAX};
  const auto visit_if_selected = [&](const BackupRange& range) {
    return file_ids == nullptr || file_ids->contains(range.file_id) ? visitor(range) : IoResult<>{};
  };
  // Ranges ascend, so those of a damaged frame lie between the intact ones around it.
  DataPosition position;
  DataPosition damage_end = has_skipped_data_frame_ ? kLastPosition : DataPosition{};
  const auto finish_damage = [&](DataPosition next_position) {
    return visit_lost_ranges(position, std::min(std::exchange(damage_end, {}), next_position),
                             visit_if_selected);
  };
  while (is_data_frame(prefix_.kind)) {
    const DataPosition frame_end{prefix_.last_file_id, UINT64_MAX};
    if (file_ids != nullptr && file_ids->lower_bound(position.first) == file_ids->end()) {
      return skip_contents();
    }
    if (file_ids != nullptr && *file_ids->lower_bound(position.first) > prefix_.last_file_id) {
      RANGEFS_RETURN_IF_ERROR(skip_payload());
      position = frame_end;
      damage_end = {};
    } else {
      const IoResult<bool> is_readable = read_data_payload();
      RANGEFS_RETURN_IF_ERROR(is_readable);
      if (*is_readable) {
        RANGEFS_RETURN_IF_ERROR(visit_payload_ranges([&](const BackupRange& range) -> IoResult<> {
          RANGEFS_RETURN_IF_ERROR(finish_damage({range.file_id, range.offset}));
          position = {range.file_id, range.offset + range.length};
          return visit_if_selected(range);
        }));
      } else {
        damage_end = frame_end;
      }
    }
    const IoResult<bool> is_consecutive = read_next_intact_prefix();
    RANGEFS_RETURN_IF_ERROR(is_consecutive);
    if (!*is_consecutive) damage_end = kLastPosition;
  }
  if (!is_end_frame(prefix_.kind)) return make_damage_error();
  RANGEFS_RETURN_IF_ERROR(finish_damage(kLastPosition));
  return check_no_backup_follows();
}

IoResult<> BackupFile::skip_contents() {
  if (!header_) {
    const IoResult<> read =
        visit_chunks([](const OperationChunk&, std::string_view) { return IoResult<>{}; });
    return !read && read.error().kind == IoErrorKind::kInvalid ? read : IoResult<>{};
  }
  if (is_end_frame(prefix_.kind)) return check_no_backup_follows();
  const bool has_unread_payload = frame_count_ > 1;
  if (has_unread_payload && !skip_payload()) return {};
  if (struct stat status{}; fstat(fileno(input_.get()), &status) == 0 && S_ISREG(status.st_mode)) {
    // Saves a seek for each frame, if the file ends with a frame of this backup.
    const std::string last_prefix = read_last_prefix();
    for (uint64_t index = 0; index < status.st_size / kTargetFrameSize + 10; ++index) {
      if (decode_prefix(last_prefix, index)) return {};
    }
  }
  while (read_prefix() && skip_payload()) {
    if (is_end_frame(prefix_.kind)) return check_no_backup_follows();
  }
  return {};
}

std::optional<StoreId> BackupFile::read_store_id() {
  if (header_) return header_->store_id;
  std::optional<StoreId> store_id;
  static_cast<void>(visit_chunks([&](const OperationChunk& chunk, std::string_view) {
    return visit_operations(chunk.operations, [&](const Operation& operation) -> IoResult<> {
      StoreId value{};
      if (operation.key != kStoreIdKey || !decode_value(operation.bytes, value)) return {};
      store_id = value;
      return tl::make_unexpected(IoError{});  // Ends the visit.
    });
  }));
  return store_id;
}

IoResult<> BackupFile::visit_chunks(ChunkVisitor visitor) {
  if (frame_count_ > 0 && fseeko(input_.get(), kVersion1BackupSignature.size(), SEEK_SET) != 0) {
    return make_io_error(IoErrorKind::kInvalid,
                         "{} has format version 1, which is read twice; save it to a file first",
                         name_);
  }
  for (frame_count_ = 1;; ++frame_count_) {
    RANGEFS_RETURN_IF_ERROR(read_bytes(sizeof(uint32_t)));
    const auto size = XdrReader{buffer_}.read_value<uint32_t>();
    if (size < sizeof(uint64_t) || size > kMaxFrameSize) return make_damage_error();
    RANGEFS_RETURN_IF_ERROR(read_bytes(size));
    OperationChunk chunk;
    uint64_t checksum = 0;
    if (!XdrReader{buffer_}(chunk, checksum) ||
        checksum != compute_checksum({buffer_.data(), size - sizeof(checksum)}) ||
        chunk.magic != OperationChunk::kMagic || chunk.index != frame_count_ - 1) {
      return make_damage_error();
    }
    if (chunk.is_last) RANGEFS_RETURN_IF_ERROR(check_no_backup_follows());
    RANGEFS_RETURN_IF_ERROR(visitor(chunk, buffer_));
    if (chunk.is_last) return {};
  }
}

IoResult<> BackupFile::verify_contents(BackupOmissions& omissions) {
  if (!header_) return visit_chunks([](const auto&...) { return IoResult<>{}; });
  RANGEFS_RETURN_IF_ERROR(visit_rows([&](const MetadataKey& key, std::string_view value) {
    omissions.add_row(key, value);
    return IoResult<>{};
  }));
  RANGEFS_RETURN_IF_ERROR(visit_ranges(nullptr, [&](const BackupRange& range) {
    omissions.add_range(range);
    return IoResult<>{};
  }));
  return data_status_;
}

}  // namespace rangefs
