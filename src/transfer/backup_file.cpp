#include "transfer/backup_file.h"

#include <sys/stat.h>

#include "storage/file_io.h"

namespace rangefs {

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
  if (buffer_ != kBackupSignature && !is_version2_) {
    return make_io_error(IoErrorKind::kInvalid,
                         "{} is not a rangefs backup of format version 1 to 3; if it is "
                         "compressed, decompress it first",
                         name_);
  }
  RANGEFS_RETURN_IF_ERROR(read_prefix());
  RANGEFS_RETURN_IF_ERROR(read_payload());
  XdrReader reader{buffer_};
  if (prefix_.kind != FrameKind::kHeader || !reader(header_.emplace()) ||
      (!is_version2_ && !reader(lineage_)) || !reader.get_remaining().empty()) {
    return make_damage_error();
  }
  return {};
}

bool BackupFile::is_regular_file() const {
  struct stat status {};
  return fstat(fileno(input_.get()), &status) == 0 && S_ISREG(status.st_mode);
}

bool BackupFile::has_complete_end() const {
  struct stat status {};
  std::string bytes(FramePrefix::kEncodedSize, '\0');
  return fstat(fileno(input_.get()), &status) == 0 &&
         read_fully(fileno(input_.get()), status.st_size - bytes.size(), bytes) &&
         bytes.starts_with(encode_value(FramePrefix{.payload_checksum = compute_checksum({})}));
}

IoResult<> BackupFile::read_bytes(size_t size) {
  buffer_.resize(size);
  if (std::fread(buffer_.data(), 1, size, input_.get()) == size) {
    return observer_ ? observer_(buffer_) : IoResult<>{};
  }
  if (std::ferror(input_.get()) != 0) return make_system_error(errno, "read", name_);
  return make_io_error(IoErrorKind::kCorrupt, "{} is incomplete", name_);
}

tl::unexpected<IoError> BackupFile::make_damage_error() const {
  return make_io_error(IoErrorKind::kCorrupt, "{} is damaged in frame {}", name_, frame_count_);
}

IoResult<> BackupFile::read_prefix() {
  const uint64_t seed = header_ ? header_->backup_id + frame_count_ : 0;
  ++frame_count_;
  RANGEFS_RETURN_IF_ERROR(read_bytes(FramePrefix::kEncodedSize));
  uint64_t checksum = 0;
  XdrReader{buffer_}(prefix_, checksum);
  buffer_.resize(buffer_.size() - sizeof(checksum));
  if (checksum != compute_checksum(buffer_, seed) || prefix_.payload_size > kMaxFrameSize) {
    return make_damage_error();
  }
  return {};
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

IoResult<> BackupFile::visit_rows(StoreView::RowVisitor visitor) {
  while (true) {
    RANGEFS_RETURN_IF_ERROR(read_prefix());
    if (prefix_.kind != FrameKind::kRows) return {};
    RANGEFS_RETURN_IF_ERROR(read_payload());
    for (XdrReader reader{buffer_}; !reader.get_remaining().empty();) {
      BackupRow row;
      if (!reader(row)) return make_damage_error();
      RANGEFS_RETURN_IF_ERROR(visitor(row.key, row.value));
    }
  }
}

IoResult<> BackupFile::visit_ranges(const FileIdSet* file_ids, RangeVisitor visitor) {
  for (FileId first_file_id = 0; prefix_.kind == FrameKind::kData;) {
    bool is_needed = true;
    if (file_ids != nullptr) {
      const auto next_file_id = file_ids->lower_bound(first_file_id);
      if (next_file_id == file_ids->end()) return {};
      is_needed = *next_file_id <= prefix_.last_file_id;
    }
    RANGEFS_RETURN_IF_ERROR(is_needed ? read_payload() : skip_payload());
    for (XdrReader reader{buffer_}; is_needed && !reader.get_remaining().empty();) {
      BackupRange range;
      if (!reader(range.file_id, range.offset, range.length, range.data) ||
          (!is_version2_ && !reader(range.is_lost)) ||
          (!range.data.empty() && range.data.size() != range.length) ||
          range.offset > Store::kMaxFileSize ||
          range.length > (range.is_lost ? kMaxFrameSize : Store::kMaxFileSize)) {
        return make_damage_error();
      }
      if (file_ids == nullptr || file_ids->contains(range.file_id)) {
        RANGEFS_RETURN_IF_ERROR(visitor(range));
      }
    }
    first_file_id = prefix_.last_file_id;
    RANGEFS_RETURN_IF_ERROR(read_prefix());
  }
  if (prefix_.kind != FrameKind::kEnd && prefix_.kind != FrameKind::kEndWithLosses) {
    return make_damage_error();
  }
  return {};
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
  return visit_ranges(nullptr, [&](const BackupRange& range) {
    omissions.add_range(range);
    return IoResult<>{};
  });
}

}  // namespace rangefs
