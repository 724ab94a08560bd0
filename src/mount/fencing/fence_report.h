#pragma once

// Names the processes that keep a mount fenced. No decision depends on it.

#include <string>
#include <vector>

#include "mount/fencing/mount_record.h"

namespace rangefs::mount {

/// One line for each cause of the fence, with the processes that /proc shows to this user. Empty if
/// the mount of `record` is not fenced. Can wait for another process's execve.
[[nodiscard]] std::vector<std::string> list_fence_causes(
    const MountRecord& record, const std::vector<MountRecord>& predecessors);

}  // namespace rangefs::mount
