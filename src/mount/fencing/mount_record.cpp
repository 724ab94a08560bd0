#include "mount/fencing/mount_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <iterator>
#include <map>
#include <sstream>

#include "base/process_status.h"
#include "mount/process/process_tree.h"

namespace rangefs::mount {
namespace {

namespace fs = std::filesystem;

constexpr const char* kEntryDirectory = "/sys/class/bdi";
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
  return fmt::format("{}/{}:{}", kEntryDirectory, major(device), minor(device));
}

std::string format_record_name(std::string_view boot_id, dev_t device, ino_t entry_number) {
  return fmt::format("{}.{}.{}", boot_id, device, entry_number);
}

/// The path, and a form of it that a rename of a directory above it does not change.
std::set<std::string> list_locations(const fs::path& mountpoint) {
  std::set<std::string> locations{mountpoint};
  if (const auto parent = read_file_identity(mountpoint.parent_path().c_str())) {
    locations.insert(fmt::format("{}:{}/{}", parent->device, parent->inode_number,
                                 mountpoint.filename().native()));
  }
  return locations;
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
      get_directory_path(geteuid()) / format_record_name(boot_id, device, entry.st_ino);
  if (symlink(mountpoint.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    return make_record_error(path.native(), std::strerror(errno));
  }
  MountRecord record{path, device, entry.st_ino};
  return record.add_mountpoint(mountpoint).map([&] { return record; });
}

tl::expected<void, std::string> MountRecord::add_mountpoint(const fs::path& mountpoint) const {
  for (const std::string& location : list_locations(mountpoint)) {
    // Only this user's directory is writable.
    const std::string alias_path =
        fmt::format("{}.{}", (get_directory_path(geteuid()) / path_.filename()).native(),
                    std::hash<std::string>{}(location));
    if (symlink(location.c_str(), alias_path.c_str()) != 0 && errno != EEXIST) {
      return make_record_error(alias_path, std::strerror(errno));
    }
  }
  return {};
}

tl::expected<void, std::string> MountRecord::inherit_records(const fs::path& mountpoint,
                                                             dev_t device) {
  // A mount without a record may have had locks.
  const auto records = create(mountpoint, device).and_then(&MountRecord::list_records_at_its_paths);
  if (!records) return tl::make_unexpected(records.error());
  for (const MountRecord& record : *records) {
    if (auto added = record.add_mountpoint(mountpoint); !added) return added;
  }
  return {};
}

struct MountRecord::Link {
  MountRecord record;
  std::string location;
};

tl::expected<std::vector<MountRecord::Link>, std::string> MountRecord::list_links(uid_t owner_id) {
  const std::string boot_id = read_boot_id();
  if (boot_id.empty()) return make_record_error(kBootIdPath, "not readable");
  // Without it, every record would seem to be inactive.
  if (access(kEntryDirectory, X_OK) != 0) {
    return make_record_error(kEntryDirectory, std::strerror(errno));
  }
  std::vector<Link> links;
  for (const uid_t user_id : std::set{uid_t{0}, geteuid(), owner_id}) {
    const fs::path directory = get_directory_path(user_id);
    if (!is_writable_only_by(directory, user_id)) continue;
    std::error_code error;
    for (fs::directory_iterator entry{directory, error}, end; entry != end;
         entry.increment(error)) {
      const std::vector<std::string> fields =
          absl::StrSplit(entry->path().filename().string(), '.');
      const bool is_alias = fields.size() == 4 && fields[3] != "state";
      MountRecord record{entry->path(), 0, 0};
      if ((fields.size() != 3 && !is_alias) || !absl::SimpleAtoi(fields[1], &record.device_) ||
          !absl::SimpleAtoi(fields[2], &record.entry_number_)) {
        continue;
      }
      if (fields[0] != boot_id || !record.is_active()) {
        if (user_id == geteuid()) record.remove();
        continue;
      }
      std::error_code link_error;  // Another process can remove the record meanwhile.
      std::string location = fs::read_symlink(record.path_, link_error);
      links.push_back({std::move(record), std::move(location)});
    }
    if (error) return make_record_error(directory.native(), error.message());
  }
  // An alias stands for the records of its file system, in any of these directories.
  std::multimap<dev_t, MountRecord> records_by_device;
  for (const auto& [record, location] : links) {
    if (std::ranges::count(record.path_.filename().native(), '.') == 2) {
      records_by_device.emplace(record.device_, record);
    }
  }
  std::vector<Link> resolved_links;
  for (const Link& link : links) {
    const auto [first, last] = records_by_device.equal_range(link.record.device_);
    for (auto entry = first; entry != last; ++entry) {
      resolved_links.push_back({entry->second, link.location});
    }
  }
  return resolved_links;
}

std::vector<MountRecord> MountRecord::select_records(const std::vector<Link>& links,
                                                     const std::set<std::string>& locations) {
  std::vector<MountRecord> records;
  std::set<fs::path> paths;
  for (const auto& [record, location] : links) {
    if (locations.contains(location) && paths.insert(record.path_).second)
      records.push_back(record);
  }
  return records;
}

tl::expected<std::vector<MountRecord>, std::string> MountRecord::list_records(
    const fs::path& mountpoint, uid_t owner_id) {
  return list_links(owner_id).map([&](const std::vector<Link>& links) {
    return select_records(links, list_locations(mountpoint));
  });
}

tl::expected<std::vector<MountRecord>, std::string> MountRecord::list_records_at_its_paths() const {
  return list_links(geteuid()).map([&](const std::vector<Link>& links) {
    std::set<std::string> locations;
    for (const Link& link : links) {
      if (link.record.device_ == device_) locations.insert(link.location);
    }
    return select_records(links, locations);
  });
}

bool MountRecord::has_file_system(dev_t device) {
  return access(get_entry_path(device).c_str(), F_OK) == 0;
}

std::optional<MountRecord> MountRecord::find_record(dev_t device) {
  struct stat entry {};
  if (lstat(get_entry_path(device).c_str(), &entry) != 0) return std::nullopt;
  const std::string name = format_record_name(read_boot_id(), device, entry.st_ino);
  for (const uid_t user_id : {geteuid(), uid_t{0}}) {
    const fs::path directory = get_directory_path(user_id);
    MountRecord record{directory / name, device, entry.st_ino};
    if (is_writable_only_by(directory, user_id) && record.is_active()) return record;
  }
  return std::nullopt;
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
