#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace rangefs::mount {

/// The paths at which the root of the file system `device` is mounted in this process's mount
/// namespace. Sends no request to a file system.
[[nodiscard]] std::vector<std::string> list_mountpoints(dev_t device);

/// Whether the mount `mount_id` propagates mount events to peers. See mount_namespaces(7).
[[nodiscard]] bool is_shared_mount(uint64_t mount_id);

}  // namespace rangefs::mount
