#include "storage/directory/checkpoint_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <future>

#include "base/thread_start.h"
#include "storage/format.h"

namespace rangefs {
namespace {

constexpr uint32_t kMagic = 0x52464d44;  // "RFMD"
/// Each later version only adds to the encoding of a record, so all can share one file.
constexpr uint32_t kMinVersion = 2;
constexpr size_t kRecordHeaderSize = 16;
/// A log sync waits behind one such part of a record.
constexpr size_t kWriteSize = 512 << 10;
constexpr off_t kDiscardSize = 1 << 20;
constexpr uint64_t kMinBackgroundShrinkSize = 16 << 20;
constexpr uint64_t kMinReadAheadFileSize = 16 << 20;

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
  for (; bytes.size() >= kWriteSize; bytes.remove_prefix(kWriteSize), offset += kWriteSize) {
    RANGEFS_RETURN_IF_ERROR(write_fully(descriptor, offset, bytes.substr(0, kWriteSize)));
    // Also the end of the previous record, if that was only staged.
    const uint64_t start_offset = offset - std::min<uint64_t>(offset, kWriteSize);
    RANGEFS_RETURN_IF_ERROR(write_back_file(descriptor,
                                            {start_offset, offset + kWriteSize - start_offset},
                                            SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER));
  }
  return write_fully(descriptor, offset, bytes);
}

/// Makes the records up to `end_offset` durable, and then the header that vouches for them.
tl::expected<void, int> sync_records(int descriptor, uint64_t end_offset) {
  RANGEFS_RETURN_IF_ERROR(sync_descriptor(descriptor));
  RANGEFS_RETURN_IF_ERROR(write_header(descriptor, end_offset));
  return sync_descriptor(descriptor);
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

tl::expected<CheckpointFile::Tail, int> CheckpointFile::write_record(int descriptor, Tail tail,
                                                                     std::string_view record) {
  const uint64_t record_offset = tail.offset + kRecordHeaderSize;
  const Tail next{round_up_to_block(record_offset + record.size()),
                  compute_checksum(record, tail.checksum)};
  const std::string record_header = encode_xdr(uint64_t{record.size()}, next.checksum);
  const std::string padding(next.offset - record_offset - record.size(), '\0');
  auto written = write_fully(descriptor, tail.offset, record_header);
  if (written) written = write_paced(descriptor, record_offset, record);
  if (written) written = write_fully(descriptor, record_offset + record.size(), padding);
  return written.map([&] { return next; });
}

IoResult<CheckpointFile::Tail> CheckpointFile::commit_record(Tail tail,
                                                             std::string_view record) const {
  const auto next = write_record(descriptor_.get(), tail, record);
  const auto synced =
      next.and_then([&](Tail end) { return sync_records(descriptor_.get(), end.offset); });
  if (!synced) return make_system_error(synced.error(), "write", path_.native());
  return *next;
}

uint32_t CheckpointFile::read_version(const std::filesystem::path& path) {
  std::string bytes = encode_header({});
  const auto descriptor = open_path(path, O_RDONLY | O_NOFOLLOW);
  if (!descriptor || read_fully(descriptor->get(), 0, bytes) != bytes.size()) return 0;
  return XdrReader{bytes}.read_value<FileHeader>().version;
}

IoResult<> CheckpointFile::read_bytes(DataExtent extent, std::string& bytes) const {
  bytes.resize(extent.length);
  return read_exactly(descriptor_.get(), extent.offset, bytes, ReadMode::kBlocking, path_);
}

IoResult<std::optional<CheckpointFile::Tail>> CheckpointFile::read_record(
    Tail tail, uint64_t file_size, std::string& record) const {
  const uint64_t record_offset = tail.offset + kRecordHeaderSize;
  if (record_offset > file_size) return std::nullopt;
  std::string record_header;
  RANGEFS_RETURN_IF_ERROR(read_bytes({tail.offset, kRecordHeaderSize}, record_header));
  uint64_t size = 0;
  uint64_t checksum = 0;
  XdrReader{record_header}(size, checksum);
  if (size == 0 || size > file_size - record_offset) return std::nullopt;
  RANGEFS_RETURN_IF_ERROR(read_bytes({record_offset, size}, record));
  if (checksum != compute_checksum(record, tail.checksum)) return std::nullopt;
  return Tail{round_up_to_block(record_offset + size), checksum};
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
  if (!is_read_only_) discard_staged_records();
  std::string bytes;
  RANGEFS_RETURN_IF_ERROR(read_bytes({0, encode_header({}).size()}, bytes));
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
  // The next record is read and verified while `visitor` decodes this one.
  std::string next_bytes;
  const auto start_read = [&](Tail tail) {
    const auto read = [&, tail] { return read_record(tail, file_size, next_bytes); };
    return file_size >= kMinReadAheadFileSize ? start_or_defer_task(read)
                                              : std::async(std::launch::deferred, read);
  };
  tail_ = {};
  for (auto pending_read = start_read(tail_);;) {
    const auto next_tail = pending_read.get();
    RANGEFS_RETURN_IF_ERROR(next_tail);
    if (!*next_tail) break;
    bytes.swap(next_bytes);
    // The append was interrupted, and the record may be only in the page cache.
    if (tail_.offset >= header.min_file_size && !is_read_only_) {
      RANGEFS_RETURN_IF_ERROR(commit_record(tail_, bytes));
    }
    pending_read = start_read(**next_tail);
    RANGEFS_RETURN_IF_ERROR(visitor(bytes));
    tail_ = **next_tail;
  }
  if (tail_.offset >= header.min_file_size) return {};
  return make_io_error(IoErrorKind::kCorrupt, "the record at byte {} of {} has a wrong checksum",
                       tail_.offset, path_.native());
}

IoResult<> CheckpointFile::append_record(std::string_view record) {
  const std::lock_guard lock{mutex_};
  return commit_record(tail_, record).map([&](Tail tail) { tail_ = tail; });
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

void CheckpointFile::discard_staged_records() {
  unlink(staged_path_.c_str());
  staged_descriptor_ = {};
}

IoResult<> CheckpointFile::check_staged_records() const {
  if (staged_descriptor_) return {};
  return make_io_error(IoErrorKind::kWouldBlock, "{} was discarded", staged_path_.native());
}

IoResult<> CheckpointFile::stage_record(std::string_view record, bool is_first) {
  const std::lock_guard lock{mutex_};
  if (is_first) {
    staged_descriptor_ = {};
    auto descriptor = open_path(staged_path_, O_RDWR | O_CREAT | O_TRUNC | O_NOFOLLOW);
    RANGEFS_RETURN_IF_ERROR(descriptor);
    staged_descriptor_ = std::move(*descriptor);
    staged_tail_ = {};
  }
  RANGEFS_RETURN_IF_ERROR(check_staged_records());
  const auto tail = write_record(staged_descriptor_.get(), staged_tail_, record);
  if (!tail) {
    discard_staged_records();
    return make_system_error(tail.error(), "write", staged_path_.native());
  }
  staged_tail_ = *tail;
  return {};
}

IoResult<> CheckpointFile::commit_staged_records() {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(check_staged_records());
  const auto directory = open_path(path_.parent_path(), O_RDONLY);
  IoResult<> renamed = directory.map([](const UniqueFd&) {});
  if (renamed) {
    const auto synced = sync_records(staged_descriptor_.get(), staged_tail_.offset);
    if (!synced) {
      renamed = make_system_error(synced.error(), "write", staged_path_.native());
    } else if (rename(staged_path_.c_str(), path_.c_str()) != 0) {
      renamed = make_system_error(errno, "replace", path_.native());
    }
  }
  if (!renamed) {
    discard_staged_records();
    return renamed;
  }
  // It is unknown which file a start would find, so this must not look like a full disk.
  if (fsync(directory->get()) != 0) {
    return make_system_error(errno == ENOSPC || errno == EDQUOT ? EIO : errno, "replace",
                             path_.native());
  }
  auto shrink_file = [file = std::exchange(descriptor_, std::exchange(staged_descriptor_, {}))] {
    if (file) shrink_unlinked_file(file.get());
  };
  if (std::exchange(tail_, staged_tail_).offset < kMinBackgroundShrinkSize) {
    shrink_file();
  } else {
    shrinking_thread_ = try_start_thread(std::move(shrink_file));  // Or the close frees it at once.
  }
  return {};
}

IoResult<> CheckpointFile::replace_records(std::string_view record) {
  return stage_record(record, true).and_then([&] { return commit_staged_records(); });
}

}  // namespace rangefs
