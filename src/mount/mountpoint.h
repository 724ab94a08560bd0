#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "mount/fencing/mount_record.h"
#include "mount/process/mount_table.h"

namespace rangefs::mount {

/// The canonical path of the directory `path`. Sends no request to a mount at that path, which can
/// be dead or waiting for its server. The error is a message for the user.
[[nodiscard]] tl::expected<std::filesystem::path, std::string> resolve_mountpoint(
    const std::filesystem::path& path);

/// These describe the mount to which `path` leads, running or dead. They send it no request.
[[nodiscard]] std::optional<MountRecord> find_mount_record(const std::filesystem::path& path);
[[nodiscard]] std::optional<MountEntry> find_rangefs_mount(const std::filesystem::path& path);

/// Whether a process of root or this user serves a mount at `path`. Sends it no request.
[[nodiscard]] bool has_running_mount(const std::filesystem::path& path);

[[nodiscard]] tl::expected<void, std::string> check_no_running_mount(
    const std::filesystem::path& mountpoint);

/// Unmounts the FUSE mount at `mountpoint`, unless it is in use. Returns whether it did.
[[nodiscard]] bool unmount_unused(const std::filesystem::path& mountpoint);

/// Whether the mount at `mountpoint` has lost its process.
[[nodiscard]] bool has_dead_mount(const std::filesystem::path& mountpoint);

/// Returns the owner of the directory at the canonical path `mountpoint`. Fails if a rangefs mount
/// is there: programs would have descriptors of both mounts, and a lock on one does not cover the
/// files of the other.
[[nodiscard]] tl::expected<uid_t, std::string> check_mountpoint(
    const std::filesystem::path& mountpoint);

}  // namespace rangefs::mount
