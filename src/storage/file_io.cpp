#include "storage/file_io.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

namespace rangefs {

tl::expected<size_t, int> read_fully(int descriptor, uint64_t offset, std::span<char> output,
                                     int flags) {
  size_t total = 0;
  while (total < output.size()) {
    const iovec vector{output.data() + total, output.size() - total};
    const ssize_t count =
        TEMP_FAILURE_RETRY(preadv2(descriptor, &vector, 1, offset + total, flags));
    if (count < 0) return tl::make_unexpected(errno);
    if (count == 0) break;
    total += count;
  }
  return total;
}

IoResult<> read_exactly(int descriptor, uint64_t offset, std::span<char> output, ReadMode mode,
                        const std::filesystem::path& path) {
  const bool may_block = mode != ReadMode::kCachedOnly;
  auto byte_count = read_fully(descriptor, offset, output, may_block ? 0 : RWF_NOWAIT);
  // Only for data files of format version 1: the pool has ResidencyReader.
  if (!byte_count && byte_count.error() == EOPNOTSUPP) {
    byte_count = read_fully(descriptor, offset, output);
  }
  if (byte_count == output.size()) return {};
  // preadv2(2), BUGS: on Linux 5.9 and 5.10, RWF_NOWAIT may return 0 before the end of the file.
  if (!may_block) return tl::make_unexpected(IoError{IoErrorKind::kWouldBlock});
  if (!byte_count) return make_system_error(byte_count.error(), "read", path.native());
  return make_io_error(IoErrorKind::kCorrupt, "{} is truncated before byte {}", path.native(),
                       offset + output.size());
}

IoResult<UniqueFd> open_path(const std::filesystem::path& path, int flags) {
  UniqueFd descriptor{::open(path.c_str(), flags | O_CLOEXEC, 0600)};
  if (!descriptor) return make_system_error(errno, "open", path.native());
  if ((flags & O_CREAT) != 0) {
    const UniqueFd directory{::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC)};
    inherit_owner(directory.get(), path.filename().c_str());
  }
  return descriptor;
}

IoResult<> sync_path(const std::filesystem::path& path) {
  const auto descriptor = open_path(path, O_RDONLY);
  RANGEFS_RETURN_IF_ERROR(descriptor);
  if (fsync(descriptor->get()) != 0) return make_system_error(errno, "sync", path.native());
  return {};
}

std::shared_ptr<char> allocate_aligned_buffer(size_t size) {
  constexpr std::align_val_t kAlignment{kBlockSize};
  return {static_cast<char*>(operator new(size, kAlignment)),
          [](char* buffer) { operator delete(buffer, kAlignment); }};
}

tl::expected<void, int> write_fully(int descriptor, uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pwrite(descriptor, data.data(), data.size(), offset));
    if (count < 0) return tl::make_unexpected(errno);
    data.remove_prefix(count);
    offset += count;
  }
  return {};
}

tl::expected<void, int> write_back_file(int descriptor, DataExtent range, unsigned flags) {
  if (sync_file_range(descriptor, range.offset, range.length, flags) == 0 || errno == ENOSYS ||
      errno == EPERM || errno == ESPIPE) {
    return {};
  }
  return tl::make_unexpected(errno);
}

void inherit_owner(int directory, const char* name) {
  static const bool is_root = geteuid() == 0;
  struct stat status {};
  if (is_root && fstat(directory, &status) == 0 && status.st_uid != 0) {
    std::ignore = fchownat(directory, name, status.st_uid, status.st_gid, AT_SYMLINK_NOFOLLOW);
  }
}

tl::expected<DataExtent, int> seek_data_extent(int descriptor, uint64_t offset) {
  while (true) {
    const off_t start_offset = lseek(descriptor, offset, SEEK_DATA);
    const off_t end_offset = start_offset < 0 ? -1 : lseek(descriptor, start_offset, SEEK_HOLE);
    if (end_offset < 0) {
      if (errno == ENXIO) return DataExtent{};
      return tl::make_unexpected(errno);
    }
    offset = start_offset;
    // The range is empty only if the file changed between the two calls.
    if (end_offset > start_offset) return DataExtent{offset, end_offset - offset};
  }
}

}  // namespace rangefs
