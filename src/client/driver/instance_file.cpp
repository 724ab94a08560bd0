#include "client/driver/instance_file.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>
#include <random>

#include "base/process_status.h"
#include "base/unique_fd.h"
#include "wire/process_types.h"

namespace rangefs::client {
namespace {

constexpr const char* kSweepStampName = "last-sweep";
constexpr time_t kSweepIntervalSeconds = 600;
/// How long the file of an ended process stays after a sweep has first found it so.
constexpr time_t kRetentionSeconds = 3600;
constexpr mode_t kLiveMode = 0600;
constexpr mode_t kEndedMode = 0400;
/// Follows the first line, and precedes the groups in XDR. The two formats differ only in what they
/// promise: see `Contents::has_bounded_changes`.
constexpr uint32_t kUnboundedFormatVersion = 2;
constexpr uint32_t kBoundedFormatVersion = 3;
constexpr size_t kMaxFirstLineSize = 256;
constexpr off_t kMaxFileSize = 1 << 20;
/// logind's RemoveIPC exempts the users up to this one.
constexpr uid_t kMaxSystemUserId = 999;

/// /var/tmp alone would not do: a unit with PrivateTmp has a new one at each start.
std::vector<std::string> list_directory_paths() {
  std::vector paths{fmt::format("/dev/shm/rangefs-{}", geteuid())};
  if (geteuid() > kMaxSystemUserId) paths.push_back(fmt::format("/var/tmp/rangefs-{}", geteuid()));
  return paths;
}

std::string get_file_name(const std::string& token) {
  return token.substr(0, nfs::kInstanceNameSize);
}

/// Fails unless only this user can enter the directory.
UniqueFd open_directory(const std::string& path) {
  UniqueFd directory{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)};
  struct stat status {};
  const bool is_private = fstat(directory.get(), &status) == 0 && status.st_uid == geteuid() &&
                          (status.st_mode & 077) == 0;
  return is_private ? std::move(directory) : UniqueFd{};
}

/// Fails while the file's process lives.
UniqueFd open_if_ended(const UniqueFd& directory, std::string_view name) {
  if (name.size() != nfs::kInstanceNameSize || !std::ranges::all_of(name, absl::ascii_isxdigit)) {
    return {};
  }
  UniqueFd file{
      openat(directory.get(), std::string{name}.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)};
  return flock(file.get(), LOCK_SH | LOCK_NB) == 0 ? std::move(file) : UniqueFd{};
}

/// The token, and what distinguishes `file` from any copy of it. Empty if nothing does.
std::string format_first_line(std::string_view token, const UniqueFd& file) {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) return {};
  // A clone of the disk has the same device, inode and birth time.
  const std::string boot_id = read_boot_id();
  struct statfs file_system {};
  if (boot_id.empty() &&
      (fstatfs(file.get(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC)) {
    return {};
  }
  return fmt::format("{} {} {}:{} {} {}.{}\n", token, boot_id, status.stx_dev_major,
                     status.stx_dev_minor, status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

/// Removes the files of processes that ended long ago. Most calls only read a timestamp.
void sweep_directory(const std::string& path, const UniqueFd& directory) {
  const time_t now = time(nullptr);
  struct stat status {};
  if (fstatat(directory.get(), kSweepStampName, &status, 0) == 0 &&
      std::abs(now - status.st_mtime) < kSweepIntervalSeconds) {
    return;
  }
  const UniqueFd stamp{
      openat(directory.get(), kSweepStampName, O_WRONLY | O_CREAT | O_CLOEXEC, kLiveMode)};
  futimens(stamp.get(), nullptr);
  std::error_code error;
  for (std::filesystem::directory_iterator entry{path, error}, end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const UniqueFd file = open_if_ended(directory, name);
    if (!file || fstat(file.get(), &status) != 0) continue;
    if ((status.st_mode & 0777) != kEndedMode) {
      fchmod(file.get(), kEndedMode);
    } else if (now - status.st_ctime >= kRetentionSeconds) {
      unlinkat(directory.get(), name.c_str(), 0);
    }
  }
}

/// Returns the mapping that keeps the new file locked, or null.
void* create_locked_file(const std::string& directory_path, const std::string& token) {
  mkdir(directory_path.c_str(), 0700);
  const UniqueFd directory = open_directory(directory_path);
  if (!directory) return nullptr;
  sweep_directory(directory_path, directory);
  const std::string name = get_file_name(token);
  UniqueFd file{
      openat(directory.get(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, kLiveMode)};
  if (!file) return nullptr;
  const std::string first_line = format_first_line(token, file);
  const std::string contents = first_line + encode_xdr(kBoundedFormatVersion);
  const bool is_written =
      !first_line.empty() && flock(file.get(), LOCK_EX | LOCK_NB) == 0 &&
      write(file.get(), contents.data(), contents.size()) == std::ssize(contents);
  // A mapping keeps the lock without a descriptor, which the program might close by mistake.
  void* mapping = is_written ? mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  file.reset();
  if (mapping != MAP_FAILED && !open_if_ended(directory, name)) return mapping;
  unlinkat(directory.get(), name.c_str(), 0);
  if (mapping != MAP_FAILED) munmap(mapping, 1);
  return nullptr;
}

std::optional<InstanceFile::Contents> read_ended_file(const std::string& directory_path,
                                                      std::string_view name) {
  const UniqueFd file = open_if_ended(open_directory(directory_path), name);
  const off_t size = file ? lseek(file.get(), 0, SEEK_END) : -1;
  if (size < 0 || size > kMaxFileSize) return std::nullopt;
  std::string bytes(size, '\0');
  if (pread(file.get(), bytes.data(), size, 0) != size) return std::nullopt;
  InstanceFile::Contents contents{bytes.substr(0, 2 * nfs::kInstanceNameSize)};
  const std::string first_line = format_first_line(contents.token, file);
  if (!bytes.starts_with(name) || first_line.empty() || !bytes.starts_with(first_line)) {
    return std::nullopt;
  }
  XdrReader reader{std::string_view{bytes}.substr(first_line.size())};
  const auto version = reader.read_value<uint32_t>();
  contents.has_bounded_changes = version == kBoundedFormatVersion;
  if (!contents.has_bounded_changes && version != kUnboundedFormatVersion) return std::nullopt;
  while (!reader.get_remaining().empty()) {
    if (!reader(contents.groups.emplace_back())) return std::nullopt;
  }
  return contents;
}

/// Never destroyed, because a client may connect in an exit handler.
struct ProcessFile {
  static ProcessFile& get_instance() {
    static ProcessFile* instance = [] {
      // A child is another process, and the mutex may be locked.
      pthread_atfork(nullptr, nullptr, [] { new (&get_instance()) ProcessFile; });
      return new ProcessFile;
    }();
    return *instance;
  }

  std::mutex mutex;
  std::weak_ptr<InstanceFile> file;
};

}  // namespace

std::shared_ptr<InstanceFile> InstanceFile::get_or_create() {
  ProcessFile& process = ProcessFile::get_instance();
  const std::scoped_lock lock{process.mutex};
  std::shared_ptr<InstanceFile> file = process.file.lock();
  if (!file) process.file = file = create();
  return file;
}

std::unique_ptr<InstanceFile> InstanceFile::create() {
  std::random_device device;
  std::uniform_int_distribution<uint64_t> distribution;
  std::string token = fmt::format("{:016x}{:016x}", distribution(device), distribution(device));
  std::vector<LockedFile> files;
  for (const std::string& path : list_directory_paths()) {
    if (void* mapping = create_locked_file(path, token)) files.push_back({path, mapping});
  }
  if (files.empty()) return nullptr;
  return std::unique_ptr<InstanceFile>{new InstanceFile{std::move(token), std::move(files)}};
}

InstanceFile::~InstanceFile() {
  for (const LockedFile& file : files_) {
    if (clean_exit_count_ == client_count_) {
      unlinkat(open_directory(file.directory_path).get(), get_file_name(token_).c_str(), 0);
    }
    munmap(file.mapping, 1);
  }
}

std::string InstanceFile::add_client() {
  const std::scoped_lock lock{mutex_};
  if (++client_count_ == 1) return token_;
  // A client gives its changes a deadline only for the sake of its own locks.
  record_unbounded_changes();
  return fmt::format("{}.client{}", token_, client_count_);
}

void InstanceFile::record_clean_exit() {
  const std::scoped_lock lock{mutex_};
  ++clean_exit_count_;
}

void InstanceFile::add_group(const Group& group) {
  const std::scoped_lock lock{mutex_};
  if (!server_scopes_.insert(group.server_scope).second) return;
  const std::string entry = encode_xdr(group);
  for (const auto& [directory_path, mapping] : files_) {
    const UniqueFd file{openat(open_directory(directory_path).get(), get_file_name(token_).c_str(),
                               O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC)};
    if (write(file.get(), entry.data(), entry.size()) == std::ssize(entry)) continue;
    // Through the mapping, which also works after a change of the user or the root directory.
    *static_cast<volatile char*>(mapping) = 0;
  }
}

void InstanceFile::record_unbounded_changes() const {
  for (const LockedFile& file : files_) {
    char* const bytes = static_cast<char*>(file.mapping);
    const size_t line_size = std::string_view{bytes, kMaxFirstLineSize}.find('\n') + 1;
    static_cast<volatile char*>(bytes)[line_size + sizeof(uint32_t) - 1] = kUnboundedFormatVersion;
  }
}

std::optional<InstanceFile::Contents> InstanceFile::verify_process_exit(std::string_view name) {
  for (const std::string& path : list_directory_paths()) {
    if (auto contents = read_ended_file(path, name)) return contents;
  }
  return std::nullopt;
}

}  // namespace rangefs::client
