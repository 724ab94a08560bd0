#pragma once

#include <linux/fuse.h>

#include "mount/process/posix_names.h"
#include "posix/fencing/mount_fence.h"

namespace rangefs::mount {

template <typename Arguments>
const Arguments& get_arguments(const fuse_in_header& header) {
  return *reinterpret_cast<const Arguments*>(&header + 1);
}

/// The request's arguments follow `header`. An opcode that is not known to be read-only is a
/// kChange, so a new handler is fenced by default.
[[nodiscard]] FenceRequest classify_request(const fuse_in_header& header);

}  // namespace rangefs::mount
