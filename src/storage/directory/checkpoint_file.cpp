#include "storage/directory/checkpoint_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "storage/format.h"

namespace rangefs {
namespace {

constexpr uint32_t kMagic = 0x52464d44;  // "RFMD"
/// Its records lack only their last section, so newer ones can follow them in one file.
constexpr uint32_t kMinVersion = 2;
constexpr size_t kRecordHeaderSize = 16;
/// A log sync waits behind one such part of a record.
constexpr size_t kWriteSize = 512 << 10;
constexpr off_t kDiscardSize = 1 << 20;

struct FileHeader {
  uint32_t magic = kMagic;
  uint32_t version = CheckpointFile::kVersion;
  uint64_t min_file_size = 0;
};

std::string encode_header(const FileHeader& header) {
  return encode_xdr(header, compute_checksum(encode_value(header)));
}

tl::expected<void, int> write_header(int descriptor, uint64_t min_file_size) {
  return write_fully(descriptor, 0, encode_header({.min_file_size = min_file_size}));
}

tl::expected<void, int> sync_descriptor(int descriptor) {
  if (fdatasync(descriptor) == 0) return {};
  // The kernel may have discarded the data, so this must not look like a full disk.
  return tl::make_unexpected(errno == ENOSPC || errno == EDQUOT ? EIO : errno);
}

tl::expected<void, int> write_paced(int descriptor, uint64_t offset, std::string_view bytes) {
  for (; bytes.size() > kWriteSize; bytes.remove_prefix(kWriteSize), offset += kWriteSize) {
    RANGEFS_RETURN_IF_ERROR(write_fully(descriptor, offset, bytes.substr(0, kWriteSize)));
    RANGEFS_RETURN_IF_ERROR(write_back_file(descriptor, {offset, kWriteSize},
                                            SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER));
  }
  return write_fully(descriptor, offset, bytes);
}

/// Frees a replaced file in parts. The device may serve no log write while it discards one.
void shrink_unlinked_file(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || status.st_nlink > 0) return;
  for (off_t size = status.st_size;
       (size -= kDiscardSize) > 0 && ftruncate(descriptor, size) == 0;) {
  }
}

}  // namespace

IoResult<CheckpointFile::Tail> CheckpointFile::write_record(int descriptor,
                                                            const std::filesystem::path& path,
                                                            Tail tail,
                                                            std::string_view record) const {
  const uint64_t record_offset = tail.offset + kRecordHeaderSize;
  const Tail next{round_up_to_block(record_offset + record.size()),
                  compute_checksum(record, tail.checksum)};
  const std::string record_header = encode_xdr(uint64_t{record.size()}, next.checksum);
  const std::string padding(next.offset - record_offset - record.size(), '\0');
  auto written = write_fully(descriptor, tail.offset, record_header);
  if (written) written = write_paced(descriptor, record_offset, record);
  if (written) written = write_fully(descriptor, record_offset + record.size(), padding);
  if (written) written = sync_descriptor(descriptor);
  if (written) written = write_header(descriptor, next.offset);
  if (written) written = sync_descriptor(descriptor);
  if (!written) return make_system_error(written.error(), "write", path.native());
  return next;
}

uint32_t CheckpointFile::read_version(const std::filesystem::path& path) {
  std::string bytes = encode_header({});
  const auto descriptor = open_path(path, O_RDONLY | O_NOFOLLOW);
  if (!descriptor || read_fully(descriptor->get(), 0, bytes) != bytes.size()) return 0;
  return XdrReader{bytes}.read_value<FileHeader>().version;
}

IoResult<> CheckpointFile::read_records(Disk::RecordVisitor visitor) {
  const std::lock_guard lock{mutex_};
  if (std::error_code error; !std::filesystem::exists(path_, error) && !error) return {};
  auto descriptor = open_path(path_, (is_read_only_ ? O_RDONLY : O_RDWR) | O_NOFOLLOW);
  RANGEFS_RETURN_IF_ERROR(descriptor);
  descriptor_ = std::move(*descriptor);
  const uint64_t file_size = lseek(descriptor_.get(), 0, SEEK_END);
  if (file_size == 0) return {};
  // A killed process may have renamed the file without syncing the directory.
  if (!is_read_only_) RANGEFS_RETURN_IF_ERROR(sync_path(path_.parent_path()));
  std::string bytes;
  const auto read_bytes = [&](uint64_t offset, size_t size) {
    bytes.resize(size);
    return read_exactly(descriptor_.get(), offset, bytes, ReadMode::kBlocking, path_);
  };
  RANGEFS_RETURN_IF_ERROR(read_bytes(0, encode_header({}).size()));
  const auto header = XdrReader{bytes}.read_value<FileHeader>();
  if (header.magic != kMagic || bytes != encode_header(header)) {
    return make_io_error(IoErrorKind::kCorrupt, "the header of {} is damaged", path_.native());
  }
  if (header.version < kMinVersion || header.version > kVersion) {
    return make_io_error(IoErrorKind::kInvalid,
                         "the store has format version {}, but this program supports versions 1 "
                         "to {}",
                         header.version, kVersion);
  }
  has_earlier_version_ = header.version < kVersion;
  if (file_size < header.min_file_size) {
    return make_io_error(IoErrorKind::kCorrupt, "{} is truncated: it has {} of {} bytes",
                         path_.native(), file_size, header.min_file_size);
  }
  for (tail_ = {}; tail_.offset + kRecordHeaderSize <= file_size;) {
    RANGEFS_RETURN_IF_ERROR(read_bytes(tail_.offset, kRecordHeaderSize));
    uint64_t size = 0;
    uint64_t checksum = 0;
    XdrReader{bytes}(size, checksum);
    const uint64_t record_offset = tail_.offset + kRecordHeaderSize;
    if (size == 0 || size > file_size - record_offset) break;
    RANGEFS_RETURN_IF_ERROR(read_bytes(record_offset, size));
    if (checksum != compute_checksum(bytes, tail_.checksum)) break;
    // The append was interrupted, and the record may be only in the page cache.
    if (tail_.offset >= header.min_file_size && !is_read_only_) {
      RANGEFS_RETURN_IF_ERROR(write_record(descriptor_.get(), path_, tail_, bytes));
    }
    RANGEFS_RETURN_IF_ERROR(visitor(bytes));
    tail_ = {round_up_to_block(record_offset + size), checksum};
  }
  if (tail_.offset >= header.min_file_size) return {};
  return make_io_error(IoErrorKind::kCorrupt, "the record at byte {} of {} has a wrong checksum",
                       tail_.offset, path_.native());
}

IoResult<> CheckpointFile::append_record(std::string_view record) {
  const std::lock_guard lock{mutex_};
  return write_record(descriptor_.get(), path_, tail_, record).map([&](Tail tail) {
    tail_ = tail;
  });
}

IoResult<> CheckpointFile::raise_version() {
  const std::lock_guard lock{mutex_};
  auto written = has_earlier_version_ ? write_header(descriptor_.get(), tail_.offset)
                                      : tl::expected<void, int>{};
  // A killed process may have written the header without syncing it.
  if (written) written = sync_descriptor(descriptor_.get());
  if (!written) return make_system_error(written.error(), "write", path_.native());
  return {};
}

IoResult<> CheckpointFile::replace_records(std::string_view record) {
  const std::lock_guard lock{mutex_};
  const std::filesystem::path temporary_path = path_.native() + ".new";
  auto descriptor = open_path(temporary_path, O_RDWR | O_CREAT | O_TRUNC | O_NOFOLLOW);
  RANGEFS_RETURN_IF_ERROR(descriptor);
  const auto directory = open_path(path_.parent_path(), O_RDONLY);
  RANGEFS_RETURN_IF_ERROR(directory);
  const auto tail = write_record(descriptor->get(), temporary_path, {}, record);
  if (!tail) unlink(temporary_path.c_str());
  RANGEFS_RETURN_IF_ERROR(tail);
  if (rename(temporary_path.c_str(), path_.c_str()) != 0 || fsync(directory->get()) != 0) {
    return make_system_error(errno, "replace", path_.native());
  }
  if (descriptor_) shrink_unlinked_file(descriptor_.get());
  descriptor_ = std::move(*descriptor);
  tail_ = *tail;
  return {};
}

}  // namespace rangefs
