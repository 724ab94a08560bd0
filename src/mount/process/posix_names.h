#pragma once

// The mount adapts src/posix to FUSE, and uses its names without a qualifier.

namespace rangefs::posix {}

namespace rangefs::mount {
using namespace posix;
}  // namespace rangefs::mount
