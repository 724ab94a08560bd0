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
#include <map>
#include <mutex>
#include <random>
#include <set>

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
/// Follows the first line, and precedes the groups in XDR. The formats differ only in what they
/// promise: see the flags of `Contents`.
constexpr uint32_t kUnboundedFormatVersion = 2;
constexpr uint32_t kBoundedFormatVersion = 3;
/// A client gives its changes a deadline only for the sake of its own locks, so this is unbounded.
constexpr uint32_t kSiblingFormatVersion = 4;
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
  contents.has_siblings = version == kSiblingFormatVersion;
  if (version < kUnboundedFormatVersion || version > kSiblingFormatVersion) return std::nullopt;
  while (!reader.get_remaining().empty()) {
    InstanceFile::Group group;
    if (!reader(group)) return std::nullopt;
    // An entry without addresses withdraws the group.
    std::erase_if(contents.groups,
                  [&](const auto& earlier) { return earlier.server_scope == group.server_scope; });
    if (!group.addresses.empty()) contents.groups.push_back(std::move(group));
  }
  return contents;
}

std::string draw_token_half() {
  std::random_device device;
  return fmt::format("{:016x}", std::uniform_int_distribution<uint64_t>{}(device));
}

/// What the clients of this process share. Never destroyed, because of exit handlers.
struct ProcessFiles {
  static ProcessFiles& get_instance() {
    static ProcessFiles* instance = [] {
      // A child is another process, and the mutex may be locked.
      pthread_atfork(nullptr, nullptr, [] { new (&get_instance()) ProcessFiles; });
      return new ProcessFiles;
    }();
    return *instance;
  }

  std::mutex mutex;
  std::set<InstanceFile*> files;
  // These start over when `files` is empty.
  std::string secret;
  std::map<std::string, InstanceFile::Group> groups;  ///< By server scope.
  /// The scopes of those groups, once for each client that may have state there.
  std::multiset<std::string> used_scopes;
  size_t unfinished_count = 0;  ///< The clients that have not called `remove_file`.
};

}  // namespace

std::unique_ptr<InstanceFile> InstanceFile::create() {
  ProcessFiles& process = ProcessFiles::get_instance();
  std::unique_ptr<InstanceFile> instance;  // Its destructor takes the mutex.
  const std::scoped_lock lock{process.mutex};
  if (process.files.empty()) {
    process.secret = draw_token_half();
    process.groups.clear();
    process.used_scopes.clear();
    process.unfinished_count = 0;
  }
  std::string token = draw_token_half() + process.secret;
  std::vector<LockedFile> files;
  for (const std::string& path : list_directory_paths()) {
    if (void* mapping = create_locked_file(path, token)) files.push_back({path, mapping});
  }
  if (files.empty()) {
    // Nothing could fence this client, so the others must not be released early either.
    for (const InstanceFile* sibling : process.files) sibling->invalidate_files();
    return nullptr;
  }
  instance.reset(new InstanceFile{std::move(token), std::move(files)});
  for (const auto& [scope, group] : process.groups) instance->append_group(group);
  process.files.insert(instance.get());
  if (++process.unfinished_count == 1) return instance;
  for (InstanceFile* file : process.files) {
    if (!std::exchange(file->has_siblings_, true)) file->store_format_version();
  }
  return instance;
}

InstanceFile::~InstanceFile() {
  ProcessFiles& process = ProcessFiles::get_instance();
  const std::scoped_lock lock{process.mutex};
  process.files.erase(this);
  has_siblings_ = false;
  store_format_version();
  for (const LockedFile& file : files_) munmap(file.mapping, 1);
}

void InstanceFile::remove_file() {
  ProcessFiles& process = ProcessFiles::get_instance();
  const std::scoped_lock lock{process.mutex};
  for (const std::string& scope : std::exchange(server_scopes_, {})) {
    process.used_scopes.extract(scope);
    if (process.used_scopes.contains(scope)) continue;
    process.groups.erase(scope);
    for (const InstanceFile* file : process.files) {
      if (file != this) file->append_group({scope});
    }
  }
  if (--process.unfinished_count == 1) {
    for (InstanceFile* file : process.files) {
      file->has_siblings_ = false;
      file->store_format_version();
    }
  }
  for (const LockedFile& file : files_) {
    unlinkat(open_directory(file.directory_path).get(), get_file_name(token_).c_str(), 0);
  }
}

void InstanceFile::add_group(const Group& group) {
  ProcessFiles& process = ProcessFiles::get_instance();
  const std::scoped_lock lock{process.mutex};
  server_scopes_.push_back(group.server_scope);
  process.used_scopes.insert(group.server_scope);
  if (!process.groups.emplace(group.server_scope, group).second) return;
  for (const InstanceFile* file : process.files) file->append_group(group);
}

void InstanceFile::invalidate_files() const {
  for (const LockedFile& file : files_) *static_cast<volatile char*>(file.mapping) = 0;
}

void InstanceFile::append_group(const Group& group) const {
  const std::string entry = encode_xdr(group);
  for (const auto& [directory_path, mapping] : files_) {
    const UniqueFd file{openat(open_directory(directory_path).get(), get_file_name(token_).c_str(),
                               O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC)};
    if (write(file.get(), entry.data(), entry.size()) == std::ssize(entry)) continue;
    // Through the mapping, which also works after a change of the user or the root directory.
    *static_cast<volatile char*>(mapping) = 0;
  }
}

void InstanceFile::record_unbounded_changes() {
  const std::scoped_lock lock{ProcessFiles::get_instance().mutex};
  has_bounded_changes_ = false;
  store_format_version();
}

void InstanceFile::store_format_version() const {
  const uint32_t own_version =
      has_bounded_changes_ ? kBoundedFormatVersion : kUnboundedFormatVersion;
  const auto version = static_cast<char>(has_siblings_ ? kSiblingFormatVersion : own_version);
  for (const LockedFile& file : files_) {
    char* const bytes = static_cast<char*>(file.mapping);
    const size_t line_size = std::string_view{bytes, kMaxFirstLineSize}.find('\n') + 1;
    static_cast<volatile char*>(bytes)[line_size + sizeof(uint32_t) - 1] = version;
  }
}

std::optional<InstanceFile::Contents> InstanceFile::verify_process_exit(std::string_view name) {
  for (const std::string& path : list_directory_paths()) {
    if (auto contents = read_ended_file(path, name)) return contents;
  }
  return std::nullopt;
}

}  // namespace rangefs::client
