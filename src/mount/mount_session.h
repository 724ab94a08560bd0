#pragma once

#include <functional>

#include "mount/mount_options.h"

namespace rangefs::mount {

/// Connects, mounts, calls `on_mounted`, and serves until the file system is unmounted or SIGTERM,
/// SIGINT or SIGHUP arrives. Then releases all locks, and unmounts unless the mount is in use or
/// supervised. Call it before the process has other threads, because it blocks those signals. The
/// error is a message for the user.
[[nodiscard]] tl::expected<void, std::string> run_mount(MountOptions options,
                                                        const std::function<void()>& on_mounted);

}  // namespace rangefs::mount
