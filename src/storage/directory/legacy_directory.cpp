#include "storage/directory/legacy_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "storage/directory/legacy_table.h"

namespace rangefs {

bool LegacyDirectory::has_table() const {
  return access(table_path_.c_str(), F_OK) == 0 || errno != ENOENT;
}

IoResult<> LegacyDirectory::check_migration_space(uint64_t available_bytes) {
  struct stat table {};
  struct stat data {};
  if (stat(table_path_.c_str(), &table) != 0 || stat(data_path_.c_str(), &data) != 0 ||
      table.st_dev == data.st_dev) {
    return {};
  }
  const auto file_ids = list_data_files();
  RANGEFS_RETURN_IF_ERROR(file_ids);
  // For the reserve, the margin below which writes are refused, and as much for writes.
  uint64_t needed_bytes = uint64_t{96} << 20;
  for (const FileId file_id : *file_ids) {
    if (stat((data_path_ / std::to_string(file_id)).c_str(), &data) != 0) continue;
    const uint64_t size = static_cast<uint64_t>(data.st_blocks) * S_BLKSIZE;
    needed_bytes += size + size / 100;
  }
  if (needed_bytes <= available_bytes) return {};
  return make_io_error(IoErrorKind::kInvalid,
                       "the upgrade moves the files of {} to the file system of {}, which has {} "
                       "of the necessary {} bytes free; "
                       "enlarge it, or put the whole data directory on one file system",
                       data_path_.native(), data_path_.parent_path().native(), available_bytes,
                       needed_bytes);
}

IoResult<> LegacyDirectory::remove_table() {
  // Without the marker, as on a full disk, some unneeded files may remain.
  if (UniqueFd{open((data_path_ / kMarkerName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)}) {
    RANGEFS_RETURN_IF_ERROR(sync_path(data_path_));
  }
  if (unlink(table_path_.c_str()) != 0 && errno != ENOENT) {
    return make_system_error(errno, "delete", table_path_.native());
  }
  return sync_path(table_path_.parent_path());
}

IoResult<> LegacyDirectory::scan_rows(StoreView::RowVisitor visitor) {
  return has_table() ? scan_legacy_table(table_path_, visitor) : IoResult<>{};
}

IoResult<std::vector<FileId>> LegacyDirectory::list_data_files() {
  std::vector<FileId> file_ids;
  if (!has_table() && access((data_path_ / kMarkerName).c_str(), F_OK) != 0) return file_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{data_path_, error}, end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    FileId file_id = 0;
    if (absl::SimpleAtoi(name, &file_id) && std::to_string(file_id) == name) {
      file_ids.push_back(file_id);
    }
  }
  if (error) return make_system_error(error.value(), "list", data_path_.native());
  return file_ids;
}

IoResult<std::shared_ptr<LegacyDirectory::OpenFile>> LegacyDirectory::open_file(FileId file_id,
                                                                                ReadMode mode) {
  std::shared_ptr<OpenFile>& slot = open_files_[file_id % open_files_.size()];
  if (const std::lock_guard lock{mutex_}; slot && slot->file_id == file_id) return slot;
  if (mode == ReadMode::kCachedOnly) return tl::make_unexpected(IoError{IoErrorKind::kWouldBlock});
  const std::filesystem::path path = data_path_ / std::to_string(file_id);
  UniqueFd descriptor{open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW)};
  if (!descriptor && errno == ENOENT) {
    return make_io_error(IoErrorKind::kCorrupt, "{} is missing", path.native());
  }
  if (!descriptor) return make_system_error(errno, "open", path.native());
  const auto file = std::make_shared<OpenFile>(OpenFile{file_id, path, std::move(descriptor)});
  std::shared_ptr<OpenFile> evicted_file = file;
  const std::lock_guard lock{mutex_};
  slot.swap(evicted_file);
  return file;
}

IoResult<uint64_t> LegacyDirectory::get_data_size(FileId file_id) {
  const std::filesystem::path path = data_path_ / std::to_string(file_id);
  struct stat status {};
  if (stat(path.c_str(), &status) == 0 || errno == ENOENT) return status.st_size;
  return make_system_error(errno, "read the size of", path.native());
}

IoResult<> LegacyDirectory::read_data(FileId file_id, uint64_t offset, std::span<char> output,
                                      ReadMode mode) {
  const auto file = open_file(file_id, mode);
  RANGEFS_RETURN_IF_ERROR(file);
  return read_exactly((*file)->descriptor.get(), offset, output, mode, (*file)->path);
}

IoResult<DataExtent> LegacyDirectory::find_data_extent(FileId file_id, uint64_t offset) {
  const auto file = open_file(file_id, ReadMode::kBlocking);
  RANGEFS_RETURN_IF_ERROR(file);
  const auto extent = seek_data_extent((*file)->descriptor.get(), offset);
  if (!extent) return make_system_error(extent.error(), "seek in", (*file)->path.native());
  return *extent;
}

IoResult<> LegacyDirectory::truncate_data(FileId file_id, uint64_t size) {
  const std::filesystem::path path = data_path_ / std::to_string(file_id);
  const auto old_size = get_data_size(file_id);
  RANGEFS_RETURN_IF_ERROR(old_size);
  // The truncation frees the blocks even if the file is still open.
  if ((size < *old_size && truncate(path.c_str(), size) != 0) ||
      (size == 0 && unlink(path.c_str()) != 0 && errno != ENOENT)) {
    return make_system_error(errno, "truncate", path.native());
  }
  return {};
}

IoResult<> LegacyDirectory::remove_directory() {
  {
    const std::lock_guard lock{mutex_};
    open_files_ = {};
  }
  unlink((data_path_ / kMarkerName).c_str());
  if (rmdir(data_path_.c_str()) == 0 || errno == ENOENT) return {};
  if (errno == ENOTEMPTY) {
    spdlog::warn("the store needs nothing in {}; move or delete that directory",
                 data_path_.native());
    return {};
  }
  return make_system_error(errno, "delete", data_path_.native());
}

}  // namespace rangefs
