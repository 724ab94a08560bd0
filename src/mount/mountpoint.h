#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <tl/expected.hpp>

namespace rangefs::mount {

/// The canonical path of the directory `path`. Sends no request to a mount at that path, which can
/// be dead or waiting for its server. The error is a message for the user.
[[nodiscard]] tl::expected<std::filesystem::path, std::string> resolve_mountpoint(
    const std::filesystem::path& path);

/// Whether a process of root or this user serves a mount at `path`. Sends it no request.
[[nodiscard]] bool has_running_mount(const std::filesystem::path& path);

/// Whether the mount at `mountpoint` has lost its process.
[[nodiscard]] bool has_dead_mount(const std::filesystem::path& mountpoint);

/// Returns the owner of the directory at the canonical path `mountpoint`. Fails if a rangefs mount
/// is there: programs would have descriptors of both mounts, and a lock on one does not cover the
/// files of the other.
[[nodiscard]] tl::expected<uid_t, std::string> check_mountpoint(
    const std::filesystem::path& mountpoint);

}  // namespace rangefs::mount
