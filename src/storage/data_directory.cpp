#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "storage/data_files.h"
#include "storage/file_io.h"
#include "storage/log_file.h"
#include "storage/metadata_file.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLogName = "log";
constexpr const char* kMetadataName = "metadata.mdb";
constexpr const char* kDataName = "data";
constexpr const char* kReserveName = "reserve";
constexpr size_t kMaxDefaultOpenFiles = 200'000;

IoResult<UniqueFd> open_path(const fs::path& path, int flags) {
  UniqueFd descriptor{::open(path.c_str(), flags | O_CLOEXEC, 0600)};
  if (!descriptor) return make_system_error(errno, "open", path.native());
  return descriptor;
}

IoResult<> sync_path(const fs::path& path) {
  const auto descriptor = open_path(path, O_RDONLY);
  RANGEFS_RETURN_IF_ERROR(descriptor);
  if (fsync(descriptor->get()) != 0) return make_system_error(errno, "sync", path.native());
  return {};
}

IoResult<> allocate_file(int descriptor, uint64_t byte_count, const fs::path& path) {
  const int error_number = posix_fallocate(descriptor, 0, byte_count);
  if (error_number == 0) return {};
  // A partial allocation would take the last free blocks.
  std::ignore = ftruncate(descriptor, 0);
  return make_system_error(error_number, fmt::format("allocate {} bytes for", byte_count),
                           path.native());
}

class DataDirectory final : public Disk {
 public:
  DataDirectory(fs::path path, UniqueFd directory, std::unique_ptr<MetadataFile> metadata,
                UniqueFd log, UniqueFd data_directory, size_t max_open_files)
      : path_(std::move(path)),
        log_path_(path_ / kLogName),
        directory_(std::move(directory)),
        metadata_(std::move(metadata)),
        log_(std::move(log)),
        data_files_(path_ / kDataName, std::move(data_directory), max_open_files) {}

  [[nodiscard]] std::string get_name() const override { return path_; }

  IoResult<SpaceUsage> query_space() override {
    struct statvfs status {};
    if (fstatvfs(directory_.get(), &status) != 0) {
      return make_system_error(errno, "query the space of", path_.native());
    }
    // File systems without an inode limit report 0 inodes.
    return SpaceUsage{.total_bytes = status.f_blocks * status.f_frsize,
                      .available_bytes = status.f_bavail * status.f_frsize,
                      .available_file_count = status.f_files == 0 ? UINT32_MAX : status.f_favail};
  }

  IoResult<> resize_reserve(uint64_t byte_count) override {
    const fs::path path = path_ / kReserveName;
    const auto file =
        open_path(path, O_WRONLY | O_CREAT | O_NOFOLLOW | (byte_count == 0 ? O_TRUNC : 0));
    RANGEFS_RETURN_IF_ERROR(file);
    inherit_owner(directory_.get(), kReserveName);
    // Freed blocks become available when the file system commits its journal.
    return byte_count == 0 ? sync_path(path) : allocate_file(file->get(), byte_count, path);
  }

  IoResult<> create_log(uint64_t byte_count) override {
    const auto file = open_path(log_path_, O_RDWR | O_TRUNC);
    RANGEFS_RETURN_IF_ERROR(file);
    RANGEFS_RETURN_IF_ERROR(allocate_file(file->get(), byte_count, log_path_));
    RANGEFS_RETURN_IF_ERROR(zero_log(*this, {0, byte_count}));
    RANGEFS_RETURN_IF_ERROR(sync_path(log_path_));
    RANGEFS_RETURN_IF_ERROR(sync_path(path_));
    // The parent may be unreadable. Journaling file systems commit the new entry with its inode.
    std::ignore = sync_path(path_ / "..");
    return {};
  }

  IoResult<> resize_log(uint64_t byte_count) override {
    // Not posix_fallocate: its emulation rewrites bytes of the file, which would race with commits.
    if (ftruncate(log_.get(), byte_count) == 0 &&
        (fallocate(log_.get(), 0, 0, byte_count) == 0 || errno == EOPNOTSUPP)) {
      return {};
    }
    return make_system_error(errno, "resize", log_path_.native());
  }

  IoResult<> read_log(uint64_t offset, std::span<char> output) override {
    const auto byte_count = read_fully(log_.get(), offset, output);
    if (!byte_count) return make_system_error(byte_count.error(), "read", log_path_.native());
    if (*byte_count == output.size()) return {};
    return make_io_error(IoErrorKind::kCorrupt, "{} is truncated before byte {}",
                         log_path_.native(), offset + output.size());
  }

  IoResult<> write_log(uint64_t offset, std::string_view data) override {
    const auto written = write_fully(log_.get(), offset, data);
    if (!written) return make_system_error(written.error(), "write", log_path_.native());
    return {};
  }

  IoResult<> sync_log() override {
    if (fdatasync(log_.get()) != 0) return make_system_error(errno, "sync", log_path_.native());
    return {};
  }

  std::shared_ptr<char> map_log() override {
    const size_t size = lseek(log_.get(), 0, SEEK_END);
    void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, log_.get(), 0);
    if (address == MAP_FAILED) return nullptr;
    const auto file = std::make_shared<UniqueFd>(fcntl(log_.get(), F_DUPFD_CLOEXEC, 0));
    return {static_cast<char*>(address), [file, size](char* data) {
              munmap(data, size);
              // Direct writes would otherwise have to invalidate these pages.
              posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
            }};
  }

  IoResult<> read_data(FileId file_id, uint64_t offset, std::span<char> output,
                       ReadMode mode) override {
    return data_files_.read_data(file_id, offset, output, mode);
  }
  void read_ahead(FileId file_id, DataExtent extent) override {
    data_files_.read_ahead(file_id, extent);
  }
  IoResult<> write_data(FileId file_id, uint64_t offset, std::string_view data) override {
    return data_files_.write_data(file_id, offset, data);
  }
  IoResult<> truncate_data(FileId file_id, uint64_t size) override {
    return data_files_.truncate_data(file_id, size);
  }
  IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) override {
    return data_files_.find_data_extent(file_id, offset);
  }
  IoResult<std::vector<FileId>> list_data_files() override { return data_files_.list_files(); }
  void write_back_data(ProgressCallback on_progress) override {
    data_files_.write_back_files(on_progress);
  }
  IoResult<> sync_data() override { return data_files_.sync_files(); }
  IoResult<> scan_metadata(RowVisitor visitor) override { return metadata_->scan_rows(visitor); }
  IoResult<> commit_metadata(const MetadataDelta& delta) override {
    return metadata_->commit_delta(delta);
  }

 private:
  const fs::path path_;
  const fs::path log_path_;
  const UniqueFd directory_;  ///< Holds the lock.
  const std::unique_ptr<MetadataFile> metadata_;
  const UniqueFd log_;
  DataFiles data_files_;
};

/// Files that the server's other components, or mkfs, may have created before the store.
bool is_auxiliary_name(std::string_view name) {
  return name == "lost+found" || name.starts_with("mount.") || name.starts_with("audit.log") ||
         name.starts_with("replica");
}

IoResult<> check_directory_is_empty(const fs::path& path) {
  std::error_code error;
  for (fs::directory_iterator entry{path, error}, end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (is_auxiliary_name(name) || entry->is_socket(error)) continue;
    return make_io_error(IoErrorKind::kInvalid,
                         "{} is neither empty nor a data directory: it has \"{}\" but no {}; to "
                         "serve existing files, copy them with `rangefs import`",
                         path.native(), name, kMetadataName);
  }
  if (error) return make_system_error(error.value(), "list", path.native());
  return {};
}

size_t get_default_max_open_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(kMaxDefaultOpenFiles, limit.rlim_cur / 5 * 2);
}

}  // namespace

IoResult<std::shared_ptr<Disk>> open_data_directory(const fs::path& path,
                                                    const DirectoryOptions& options) {
  std::error_code error;
  if (options.may_create) fs::create_directories(path, error);
  if (error) return make_system_error(error.value(), "create", path.native());
  auto directory = open_path(path, O_RDONLY | O_DIRECTORY);
  RANGEFS_RETURN_IF_ERROR(directory);
  if (flock(directory->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error(errno, "lock", path.native());
    return make_io_error(IoErrorKind::kLocked,
                         "the data directory {} is in use by another rangefs process",
                         path.native());
  }
  if (!fs::exists(path / kMetadataName, error)) {
    if (error) return make_system_error(error.value(), "read", path.native());
    if (!options.may_create) {
      return make_io_error(IoErrorKind::kInvalid, "{} is not a data directory: it has no {}",
                           path.native(), kMetadataName);
    }
    RANGEFS_RETURN_IF_ERROR(check_directory_is_empty(path));
  }
  if (fchmod(directory->get(), 0700) != 0) {
    return make_system_error(errno, "set mode 0700 on", path.native());
  }

  auto metadata = MetadataFile::open(path / kMetadataName);
  RANGEFS_RETURN_IF_ERROR(metadata);
  auto log = open_path(path / kLogName, O_RDWR | O_CREAT);
  RANGEFS_RETURN_IF_ERROR(log);
  // The log works through the page cache on a file system that refuses direct I/O.
  fcntl(log->get(), F_SETFL, O_DIRECT | O_NOATIME);
  // A store that has a log has a `data` directory: recreating it would turn lost files into zeros.
  if (lseek(log->get(), 0, SEEK_END) == 0) mkdirat(directory->get(), kDataName, 0700);
  auto data_directory = open_path(path / kDataName, O_RDONLY | O_DIRECTORY);
  RANGEFS_RETURN_IF_ERROR(data_directory);
  for (const char* name : {kMetadataName, kLogName, kDataName})
    inherit_owner(directory->get(), name);
  return std::make_shared<DataDirectory>(
      path, std::move(*directory), std::move(*metadata), std::move(*log),
      std::move(*data_directory),
      options.max_open_files > 0 ? options.max_open_files : get_default_max_open_files());
}

}  // namespace rangefs
