#pragma once

#include "storage/log_store.h"

namespace rangefs {

/// The first position of the log's last epoch. Absent if the store was restored or converted in
/// that epoch. No LogStore may be open on the disk.
IoResult<std::optional<LogPosition>> read_last_epoch_start(Disk& disk);

}  // namespace rangefs
