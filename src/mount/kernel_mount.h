#pragma once

#include <fuse_lowlevel.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "mount/fencing/record_publisher.h"
#include "mount/mount_options.h"

namespace rangefs::mount {

using Session = std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)>;

/// A FUSE file system in the mount table, and its MountRecord. Calls on it wait until a session
/// reads its requests. Destruction leaves it mounted: calls then fail with ENOTCONN, and do not
/// reach the directory under it. Errors are messages for the user.
class KernelMount {
 public:
  /// Mounts at the canonical path `path`, or replaces the dead mount there.
  [[nodiscard]] static tl::expected<KernelMount, std::string> create(
      const MountOptions& options, const std::filesystem::path& path);

  [[nodiscard]] tl::expected<Session, std::string> open_session(const MountOptions& options,
                                                                const fuse_lowlevel_ops& operations,
                                                                void* user_data) const;
  /// Gives `publisher` this mount's state and the records of its predecessors. Call it once.
  void move_records(RecordPublisher& publisher);

  [[nodiscard]] dev_t get_device() const { return device_; }
  /// Whether the path still leads to this file system.
  [[nodiscard]] bool is_attached() const;
  void unmount_if_unused() const;
  void remove_inactive_records() const;

 private:
  KernelMount(std::filesystem::path path, UniqueFd connection)
      : path_(std::move(path)), connection_(std::move(connection)) {}

  tl::expected<void, std::string> register_mount(uid_t owner_id);

  std::filesystem::path path_;
  UniqueFd connection_;
  dev_t device_ = 0;
  std::optional<MountStateWriter> state_;
  std::vector<MountRecord> predecessors_;
};

}  // namespace rangefs::mount
