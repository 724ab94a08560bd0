#include "mount/fencing/mount_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/process_status.h"

namespace rangefs::mount {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kDirectoryMode = 0755;
constexpr mode_t kStateMode = 0644;
/// The first line of a state file has one of these flags, and then inode numbers.
constexpr char kNoLockerFlag = '-';
constexpr char kLockerFlag = 'L';
constexpr off_t kLostFilesOffset = 1;

/// logind deletes a user's files in XDG_RUNTIME_DIR and /dev/shm at the last logout, which a mount
/// and its programs can outlive.
fs::path get_directory_path(uid_t user_id) {
  return user_id == 0 ? "/run/rangefs-mounts" : fmt::format("/var/tmp/rangefs-mounts-{}", user_id);
}

bool is_writable_only_by(const fs::path& directory, uid_t user_id) {
  struct stat status {};
  return lstat(directory.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == user_id && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

std::string get_entry_path(dev_t device) {
  return fmt::format("/sys/class/bdi/{}:{}", major(device), minor(device));
}

tl::unexpected<std::string> make_record_error(std::string_view path, std::string_view reason) {
  return tl::make_unexpected(fmt::format(
      "{}: {}; a mount needs it to fence the programs of a previous mount", path, reason));
}

}  // namespace

tl::expected<UniqueFd, std::string> open_record_directory() {
  const fs::path path = get_directory_path(geteuid());
  if (mkdir(path.c_str(), kDirectoryMode) == 0) {
    chmod(path.c_str(), kDirectoryMode);  // Other users' mounts read it, whatever the umask.
  } else if (errno != EEXIST) {
    return make_record_error(path.native(), std::strerror(errno));
  }
  if (!is_writable_only_by(path, geteuid())) {
    return make_record_error(path.native(),
                             fmt::format("not a directory that only uid={} can change", geteuid()));
  }
  UniqueFd directory{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!directory) return make_record_error(path.native(), std::strerror(errno));
  flock(directory.get(), LOCK_SH | LOCK_NB);
  return {std::move(directory)};
}

tl::expected<UniqueFd, std::string> lock_mount_replacement() {
  const fs::path path = get_directory_path(geteuid()) / "replacement.lock";
  UniqueFd file{open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
  if (!file || flock(file.get(), LOCK_EX) != 0) {
    return make_record_error(path.native(), std::strerror(errno));
  }
  return {std::move(file)};
}

tl::expected<MountRecord, std::string> MountRecord::create(const fs::path& mountpoint,
                                                           dev_t device) {
  const std::string boot_id = read_boot_id();
  if (boot_id.empty()) return make_record_error(kBootIdPath, "not readable");
  const std::string entry_path = get_entry_path(device);
  struct stat entry {};
  if (lstat(entry_path.c_str(), &entry) != 0) {
    return make_record_error(entry_path, std::strerror(errno));
  }
  const fs::path path =
      get_directory_path(geteuid()) / fmt::format("{}.{}.{}", boot_id, device, entry.st_ino);
  if (symlink(mountpoint.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    return make_record_error(path.native(), std::strerror(errno));
  }
  return MountRecord{path, device, entry.st_ino};
}

tl::expected<std::vector<MountRecord>, std::string> MountRecord::list_records(
    const fs::path& mountpoint, uid_t owner_id) {
  const std::string boot_id = read_boot_id();
  if (boot_id.empty()) return make_record_error(kBootIdPath, "not readable");
  std::vector<MountRecord> records;
  for (const uid_t user_id : std::set{uid_t{0}, geteuid(), owner_id}) {
    const fs::path directory = get_directory_path(user_id);
    if (!is_writable_only_by(directory, user_id)) continue;
    std::error_code error;
    for (fs::directory_iterator entry{directory, error}, end; entry != end;
         entry.increment(error)) {
      const std::vector<std::string> fields =
          absl::StrSplit(entry->path().filename().string(), '.');
      MountRecord record{entry->path(), 0, 0};
      if (fields.size() != 3 || !absl::SimpleAtoi(fields[1], &record.device_) ||
          !absl::SimpleAtoi(fields[2], &record.entry_number_)) {
        continue;
      }
      std::error_code link_error;  // Another process can remove the record meanwhile.
      if (fields[0] != boot_id || !record.is_active()) {
        if (user_id == geteuid()) record.remove();
      } else if (fs::read_symlink(record.path_, link_error) == mountpoint) {
        records.push_back(std::move(record));
      }
    }
    if (error) return make_record_error(directory.native(), error.message());
  }
  return records;
}

bool MountRecord::is_active() const {
  struct stat status {};
  if (lstat(path_.c_str(), &status) != 0 || lstat(get_entry_path(device_).c_str(), &status) != 0) {
    return errno != ENOENT;
  }
  return status.st_ino == entry_number_;
}

bool MountRecord::is_running() const {
  const UniqueFd file{open(get_state_path().c_str(), O_RDONLY | O_CLOEXEC)};
  struct flock lock {
    .l_type = F_RDLCK
  };
  return file && fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

bool MountRecord::may_have_locker() const {
  return std::ifstream{get_state_path()}.get() != kNoLockerFlag;
}

std::set<ino_t> MountRecord::read_lost_files() const {
  std::string line;
  std::getline(std::ifstream{get_state_path()}.seekg(kLostFilesOffset), line);
  std::istringstream numbers{line};
  return {std::istream_iterator<ino_t>{numbers}, {}};
}

void MountRecord::remove() const {
  unlink(path_.c_str());
  unlink(get_state_path().c_str());
}

tl::expected<MountStateWriter, std::string> MountStateWriter::create(MountRecord record) {
  const fs::path path = record.get_state_path();
  MountStateWriter writer{std::move(record),
                          UniqueFd{open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)}};
  const int file = writer.file_.get();
  const struct flock lock { .l_type = F_WRLCK };
  if (file < 0 || fcntl(file, F_OFD_SETLK, &lock) != 0 || !writer.write_has_locker(false) ||
      fchmod(file, kStateMode) != 0) {
    return make_record_error(path.native(), std::strerror(errno));
  }
  return {std::move(writer)};
}

bool MountStateWriter::write_has_locker(bool has_locker) const {
  return pwrite(file_.get(), has_locker ? &kLockerFlag : &kNoLockerFlag, 1, 0) == 1;
}

void MountStateWriter::write_lost_files(const std::set<ino_t>& inode_numbers) const {
  const std::string line = fmt::format(" {}\n", fmt::join(inode_numbers, " "));
  [[maybe_unused]] const ssize_t size =
      pwrite(file_.get(), line.data(), line.size(), kLostFilesOffset);
}

}  // namespace rangefs::mount
