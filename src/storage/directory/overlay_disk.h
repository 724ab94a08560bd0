#pragma once

#include "storage/disk.h"

namespace rangefs {

/// A Disk that only reads `base`. It keeps written blocks in memory, so that a store can apply its
/// log, and discards marks and checkpoints. Writes to the log fail.
std::shared_ptr<Disk> make_overlay_disk(std::shared_ptr<Disk> base);

}  // namespace rangefs
