#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <tl/expected.hpp>

namespace rangefs::mount {

using MountAction = std::function<tl::expected<void, std::string>()>;

/// Replaces the dead mount at the canonical path `mountpoint` with the one that `create_mount`
/// makes there. The path never leads to the directory under them, also if this call fails or the
/// process is killed. Needs CAP_SYS_ADMIN. The error is a message for the user.
///
/// `create_mount` runs on a thread with a private mount namespace, in which the dead mount is
/// detached. It must start no thread. See journal/bugs/mount/remount-exposes-local-directory.md.
[[nodiscard]] tl::expected<void, std::string> replace_mount(const std::filesystem::path& mountpoint,
                                                            const MountAction& create_mount);

/// Call before the first mount at the canonical path `mountpoint`. Before Linux 6.5, if that is the
/// root of another mount, makes that one shared: `replace_mount` needs it, and no path leads to it
/// once it is covered. Does nothing without CAP_SYS_ADMIN.
[[nodiscard]] tl::expected<void, std::string> prepare_replacement(
    const std::filesystem::path& mountpoint);

}  // namespace rangefs::mount
