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

}  // namespace rangefs::mount
