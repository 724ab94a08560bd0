#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace rangefs::mount {

/// The paths at which the root of the file system `device` is mounted in this process's mount
/// namespace. Sends no request to a file system.
[[nodiscard]] std::vector<std::string> list_mountpoints(dev_t device);

}  // namespace rangefs::mount
