#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "base/unique_fd.h"

namespace rangefs::mount {

/// Opens, and if necessary creates, the directory of this user's mount records. It does not depend
/// on the environment or on a login session. The descriptor has a shared flock, which exempts the
/// directory from systemd-tmpfiles. The error is a message for the user.
[[nodiscard]] tl::expected<UniqueFd, std::string> open_record_directory();

/// Waits until no other process of this user creates a mount, and excludes them until the
/// descriptor is closed. The error is a message for the user.
[[nodiscard]] tl::expected<UniqueFd, std::string> lock_mount_replacement();

/// A symbolic link to a mountpoint, whose name identifies one file system that was mounted there:
/// the boot, the device number, and the inode number of /sys/class/bdi/DEVICE. That entry survives
/// SIGKILL and a lazy unmount, and ends with the last reference to the file system. A later file
/// system with the same device number gets another inode number. See
/// journal/design/mount/whole-mount-fence.md.
class MountRecord {
 public:
  /// For the file system `device`, which is mounted at the canonical path `mountpoint`. The error
  /// is a message for the user.
  [[nodiscard]] static tl::expected<MountRecord, std::string> create(
      const std::filesystem::path& mountpoint, dev_t device);
  /// The active records for `mountpoint` that root, this user or `owner_id` has created. Deletes
  /// this user's inactive records.
  [[nodiscard]] static tl::expected<std::vector<MountRecord>, std::string> list_records(
      const std::filesystem::path& mountpoint, uid_t owner_id);
  /// Whether a FUSE or network file system has the number `device`.
  [[nodiscard]] static bool has_file_system(dev_t device);
  /// The active record of `device` that root or this user has created.
  [[nodiscard]] static std::optional<MountRecord> find_record(dev_t device);
  /// Makes the dead mount `device` and its own predecessors those of `mountpoint`. It may have been
  /// started at another path.
  [[nodiscard]] static tl::expected<void, std::string> inherit_records(
      const std::filesystem::path& mountpoint, dev_t device);
  /// Like `list_records`, for all mountpoints of this record. Includes this one.
  [[nodiscard]] tl::expected<std::vector<MountRecord>, std::string> list_records_at_its_paths()
      const;
  /// Creates aliases: symbolic links with this record's name and a suffix.
  [[nodiscard]] tl::expected<void, std::string> add_mountpoint(
      const std::filesystem::path& mountpoint) const;

  [[nodiscard]] dev_t get_device() const { return device_; }
  /// True unless the record has been removed or its file system has ended.
  [[nodiscard]] bool is_active() const;
  /// These read what the mount's MountStateWriter has written.
  [[nodiscard]] bool is_running() const;
  /// Also true if the state is unreadable.
  [[nodiscard]] bool may_have_locker() const;
  [[nodiscard]] std::set<ino_t> read_lost_files() const;
  [[nodiscard]] bool fences_successor() const { return may_have_locker() && is_active(); }

  [[nodiscard]] std::filesystem::path get_state_path() const { return path_.native() + ".state"; }
  void remove() const;

 private:
  MountRecord(std::filesystem::path path, dev_t device, ino_t entry_number)
      : path_(std::move(path)), device_(device), entry_number_(entry_number) {}

  /// A record and one of its mountpoints.
  struct Link;
  static tl::expected<std::vector<Link>, std::string> list_links(uid_t owner_id);
  static std::vector<MountRecord> select_records(const std::vector<Link>& links,
                                                 const std::set<std::string>& locations);

  std::filesystem::path path_;
  dev_t device_;
  ino_t entry_number_;
};

/// Publishes the state of this process's mount beside its record, which `is_running` for as long as
/// this object exists. Thread-safe.
class MountStateWriter {
 public:
  /// The error is a message for the user.
  [[nodiscard]] static tl::expected<MountStateWriter, std::string> create(MountRecord record);

  [[nodiscard]] const MountRecord& get_record() const { return record_; }
  /// Whether a descriptor through which a lock has been requested is open. Returns false if the
  /// write fails.
  bool write_has_locker(bool has_locker) const;
  /// For reports only: the files on which a lost lock's descriptor is open.
  void write_lost_files(const std::set<ino_t>& inode_numbers) const;

 private:
  MountStateWriter(MountRecord record, UniqueFd file)
      : record_(std::move(record)), file_(std::move(file)) {}

  MountRecord record_;
  UniqueFd file_;
};

}  // namespace rangefs::mount
