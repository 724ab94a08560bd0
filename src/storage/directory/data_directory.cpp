#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <random>

#include "storage/directory/block_files.h"
#include "storage/directory/checkpoint_file.h"
#include "storage/directory/legacy_directory.h"
#include "storage/directory/overlay_disk.h"
#include "storage/log/log_file.h"
#include "storage/state_memory.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLogName = "log";
constexpr const char* kLogMarkName = "log.mark";
/// Without a mark, damage to the last frame would pass for a torn write.
constexpr const char* kLogMarkCopyName = "log.mark.copy";
constexpr const char* kMetadataName = "metadata";
constexpr const char* kBlocksName = "blocks";
constexpr const char* kHistoryPrefix = "history.";
constexpr const char* kReserveName = "reserve";
constexpr size_t kMaxLogMarkSize = 512;

/// On ZFS, fallocate reserves nothing, and zeros take no space. Returns an errno value, or 0.
int fill_unallocated_file(int descriptor, uint64_t byte_count) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return errno;
  if (static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE >= byte_count) return 0;
  std::string noise(kMaxBatchBytes, '\0');
  std::ranges::generate(noise, std::mt19937{std::random_device{}()});
  for (uint64_t offset = 0; offset < byte_count; offset += noise.size()) {
    const auto written =
        write_fully(descriptor, offset, std::string_view{noise}.substr(0, byte_count - offset));
    if (!written) return written.error();
  }
  return 0;
}

IoResult<> allocate_file(int descriptor, uint64_t byte_count, const fs::path& path) {
  int error_number = posix_fallocate(descriptor, 0, byte_count);
  if (error_number == 0) error_number = fill_unallocated_file(descriptor, byte_count);
  if (error_number == 0) return {};
  // A partial allocation would take the last free blocks.
  std::ignore = ftruncate(descriptor, 0);
  return make_system_error(error_number, fmt::format("allocate {} bytes for", byte_count),
                           path.native());
}

class DataDirectory final : public Disk {
 public:
  DataDirectory(fs::path path, UniqueFd directory, UniqueFd log, UniqueFd log_mark,
                UniqueFd log_mark_copy, std::unique_ptr<BlockFiles> block_files,
                std::unique_ptr<BlockFiles> history_files, std::unique_ptr<LegacyDirectory> legacy,
                bool is_read_only)
      : path_(std::move(path)),
        log_path_(path_ / kLogName),
        directory_(std::move(directory)),
        log_(std::move(log)),
        log_mark_(std::move(log_mark)),
        log_mark_copy_(std::move(log_mark_copy)),
        block_files_(std::move(block_files)),
        history_files_(std::move(history_files)),
        checkpoints_(path_ / kMetadataName, is_read_only),
        legacy_(std::move(legacy)) {}

  [[nodiscard]] std::string get_name() const override { return path_; }

  IoResult<SpaceUsage> query_space() override {
    // That space may return to the file system during the query.
    const uint64_t prepared_size = block_files_->get_prepared_size();
    struct statvfs status {};
    if (fstatvfs(directory_.get(), &status) != 0) {
      return make_system_error(errno, "query the space of", path_.native());
    }
    // File systems without an inode limit report 0 inodes.
    return SpaceUsage{.total_bytes = status.f_blocks * status.f_frsize,
                      .available_bytes = status.f_bavail * status.f_frsize +
                                         std::max(prepared_size, block_files_->get_prepared_size()),
                      .available_file_count = status.f_files == 0 ? UINT32_MAX : status.f_favail};
  }

  IoResult<> resize_reserve(uint64_t byte_count) override {
    const fs::path path = path_ / kReserveName;
    const auto file =
        open_path(path, O_WRONLY | O_CREAT | O_NOFOLLOW | (byte_count == 0 ? O_TRUNC : 0));
    RANGEFS_RETURN_IF_ERROR(file);
    // Freed blocks become available when the file system commits its journal.
    return byte_count == 0 ? sync_path(path) : allocate_file(file->get(), byte_count, path);
  }

  IoResult<> create_log(uint64_t byte_count) override {
    if (static_cast<uint64_t>(lseek(log_.get(), 0, SEEK_END)) == byte_count) {
      return resize_log(byte_count).and_then([&] { return sync_log(); });
    }
    const auto file = open_path(log_path_, O_RDWR | O_TRUNC);
    RANGEFS_RETURN_IF_ERROR(file);
    RANGEFS_RETURN_IF_ERROR(allocate_file(file->get(), byte_count, log_path_));
    // Unless `allocate_file` has filled it, which zeros would undo.
    std::array<char, 16> prefix{};
    RANGEFS_RETURN_IF_ERROR(read_exactly(file->get(), 0, prefix, ReadMode::kBlocking, log_path_));
    if (prefix == decltype(prefix){}) RANGEFS_RETURN_IF_ERROR(zero_log(*this, {0, byte_count}));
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
    return read_exactly(log_.get(), offset, output, ReadMode::kBlocking, log_path_);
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

  IoResult<> write_log_mark(std::string_view mark) override {
    return write_mark_file(log_mark_, kLogMarkName, mark);
  }
  IoResult<> write_log_mark_copy(std::string_view mark) override {
    return write_mark_file(log_mark_copy_, kLogMarkCopyName, mark);
  }

  std::string read_log_mark_copy() override {
    std::string mark(kMaxLogMarkSize, '\0');
    mark.resize(read_fully(log_mark_copy_.get(), 0, mark).value_or(0));
    return mark;
  }

  IoResult<std::string> read_log_mark() override {
    std::string mark(kMaxLogMarkSize, '\0');
    const auto size = read_fully(log_mark_.get(), 0, mark);
    if (!size) return make_system_error(size.error(), "read", (path_ / kLogMarkName).native());
    return mark.substr(0, *size);
  }

  IoResult<> read_blocks(uint64_t offset, std::span<char> output, ReadMode mode) override {
    return select_files(offset).read_blocks(offset % kHistoryOffset, output, mode);
  }
  [[nodiscard]] Duration get_pending_read_duration() const override {
    return std::max(block_files_->get_pending_read_duration(),
                    history_files_->get_pending_read_duration());
  }
  void read_ahead(DataExtent extent) override {
    select_files(extent.offset).read_ahead({extent.offset % kHistoryOffset, extent.length});
  }
  IoResult<> write_blocks(uint64_t offset, std::string_view data) override {
    return select_files(offset).write_blocks(offset % kHistoryOffset, data);
  }
  void discard_blocks(DataExtent extent) override {
    select_files(extent.offset).discard_blocks({extent.offset % kHistoryOffset, extent.length});
  }
  void write_back_blocks(ProgressCallback on_progress) override {
    block_files_->write_back_blocks(on_progress);
    history_files_->write_back_blocks([](double) { return true; });
  }
  IoResult<> check_write_back() override {
    return history_files_->check_write_back().and_then(
        [&] { return block_files_->check_write_back(); });
  }
  IoResult<> check_block_file(uint64_t offset) override {
    return block_files_->check_block_file(offset);
  }
  IoResult<> sync_blocks() override {
    seal_blocks();
    return sync_sealed_blocks();
  }
  void seal_blocks() override {
    history_files_->seal_blocks();
    block_files_->seal_blocks();
  }
  IoResult<> sync_sealed_blocks() override {
    return history_files_->sync_sealed_blocks().and_then(
        [&] { return block_files_->sync_sealed_blocks(); });
  }

  IoResult<> read_checkpoints(RecordVisitor visitor) override {
    return legacy_ && legacy_->has_table() ? IoResult<>{} : checkpoints_.read_records(visitor);
  }
  IoResult<> append_checkpoint(std::string_view record) override {
    return checkpoints_.append_record(record);
  }
  IoResult<> replace_checkpoints(std::string_view record) override {
    if (legacy_ && legacy_->has_table()) {
      const auto space = query_space();
      RANGEFS_RETURN_IF_ERROR(space);
      RANGEFS_RETURN_IF_ERROR(legacy_->check_migration_space(space->available_bytes));
    }
    RANGEFS_RETURN_IF_ERROR(checkpoints_.replace_records(record));
    return legacy_ && legacy_->has_table() ? legacy_->remove_table() : IoResult<>{};
  }
  IoResult<> stage_checkpoint(std::string_view record, bool is_first) override {
    return checkpoints_.stage_record(record, is_first);
  }
  IoResult<> commit_staged_checkpoints() override { return checkpoints_.commit_staged_records(); }
  IoResult<> raise_format_version() override { return checkpoints_.raise_version(); }
  LegacyFiles* get_legacy_files() override { return legacy_.get(); }

 private:
  IoResult<> write_mark_file(const UniqueFd& file, const char* name, std::string_view mark) const {
    auto written = write_fully(file.get(), 0, mark);
    if (written && fdatasync(file.get()) != 0) written = tl::make_unexpected(errno);
    if (!written) return make_system_error(written.error(), "write", (path_ / name).native());
    return {};
  }

  BlockFiles& select_files(uint64_t offset) {
    return offset < kHistoryOffset ? *block_files_ : *history_files_;
  }

  const fs::path path_;
  const fs::path log_path_;
  const UniqueFd directory_;  ///< Holds the lock.
  const UniqueFd log_;
  const UniqueFd log_mark_;
  const UniqueFd log_mark_copy_;
  const std::unique_ptr<BlockFiles> block_files_;
  const std::unique_ptr<BlockFiles> history_files_;
  CheckpointFile checkpoints_;
  const std::unique_ptr<LegacyDirectory> legacy_;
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

/// True after a kill during the first open, which creates the files one by one.
bool is_creation_incomplete(const fs::path& path) {
  return std::ranges::all_of(std::array{kMetadataName, kLogName}, [&](const char* name) {
    std::error_code error;
    return fs::file_size(path / name, error) == 0 || error == std::errc::no_such_file_or_directory;
  });
}

/// The result is invalid if a read-only directory lacks the file.
IoResult<UniqueFd> open_mark_file(const fs::path& path, bool is_read_only) {
  std::error_code error;
  const bool is_new = !fs::exists(path, error) && !error;
  if (is_read_only) return is_new ? UniqueFd{} : open_path(path, O_RDONLY | O_NOFOLLOW);
  auto file = open_path(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  if (file && is_new) RANGEFS_RETURN_IF_ERROR(sync_path(path.parent_path()));
  return file;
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
  auto legacy = std::make_unique<LegacyDirectory>(path);
  const bool has_legacy_table = legacy->has_table();
  if (!has_legacy_table && !fs::exists(path / kMetadataName, error)) {
    if (error) return make_system_error(error.value(), "read", path.native());
    if (!options.may_create) {
      return make_io_error(IoErrorKind::kInvalid, "{} is not a data directory: it has no {}",
                           path.native(), kMetadataName);
    }
    RANGEFS_RETURN_IF_ERROR(check_directory_is_empty(path));
    RANGEFS_RETURN_IF_ERROR(open_path(path / kMetadataName, O_WRONLY | O_CREAT));
    RANGEFS_RETURN_IF_ERROR(sync_path(path));
  }
  if (options.is_read_only && !has_legacy_table && is_creation_incomplete(path)) {
    return make_io_error(IoErrorKind::kInvalid, "{} is not a data directory: its {} is empty",
                         path.native(), kMetadataName);
  }
  if (!options.is_read_only && fchmod(directory->get(), 0700) != 0) {
    return make_system_error(errno, "set mode 0700 on", path.native());
  }

  auto log = open_path(path / kLogName, options.is_read_only ? O_RDONLY : O_RDWR | O_CREAT);
  RANGEFS_RETURN_IF_ERROR(log);
  // The log works through the page cache on a file system that refuses direct I/O.
  fcntl(log->get(), F_SETFL, O_DIRECT | O_NOATIME);
  auto log_mark = open_mark_file(path / kLogMarkName, options.is_read_only);
  RANGEFS_RETURN_IF_ERROR(log_mark);
  auto log_mark_copy = open_mark_file(path / kLogMarkCopyName, options.is_read_only);
  RANGEFS_RETURN_IF_ERROR(log_mark_copy);
  if (!options.is_read_only) {
    // Otherwise the directory must exist: it may be a mount point whose file system is absent.
    if (has_legacy_table || lseek(log->get(), 0, SEEK_END) == 0) {
      mkdirat(directory->get(), kBlocksName, 0700);
    }
    for (const char* name : {kMetadataName, kBlocksName}) inherit_owner(directory->get(), name);
  }
  // A store of format version 1 has no pool.
  auto block_files = options.is_read_only && has_legacy_table
                         ? std::make_unique<BlockFiles>()
                         : BlockFiles::open(path / kBlocksName, "", options.is_read_only);
  RANGEFS_RETURN_IF_ERROR(block_files);
  auto history_files = BlockFiles::open(path, kHistoryPrefix, options.is_read_only);
  RANGEFS_RETURN_IF_ERROR(history_files);
  if (!has_legacy_table && !fs::exists(path / LegacyDirectory::kDataName, error)) legacy.reset();
  std::shared_ptr<Disk> disk = std::make_shared<DataDirectory>(
      path, std::move(*directory), std::move(*log), std::move(*log_mark), std::move(*log_mark_copy),
      std::move(*block_files), std::move(*history_files), std::move(legacy), options.is_read_only);
  return options.is_read_only ? make_overlay_disk(disk) : disk;
}

uint64_t estimate_state_memory(const fs::path& data_directory) {
  std::error_code error;
  const uint64_t metadata_size = fs::file_size(data_directory / kMetadataName, error);
  return error ? 0 : metadata_size / 2 * 3;
}

bool has_earlier_format(const fs::path& data_directory) {
  return CheckpointFile::read_version(data_directory / kMetadataName) < CheckpointFile::kVersion;
}

}  // namespace rangefs
