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

tl::expected<void, int> write_fully(int descriptor, uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pwrite(descriptor, data.data(), data.size(), offset));
    if (count < 0) return tl::make_unexpected(errno);
    data.remove_prefix(count);
    offset += count;
  }
  return {};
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
