#pragma once

// A service records the ID of its store outside the data directory. A start without the data disk
// then fails, where it would initialize the empty mount point and take writes that the disk's
// return hides.

#include "storage/log_store.h"

namespace rangefs {

/// Opens the store of a single server. If `store_id_file` exists, fails unless `data_directory` has
/// the store that it names. Otherwise initializes an empty directory and, unless `store_id_file` is
/// empty, durably writes that file.
IoResult<std::unique_ptr<LogStore>> open_recorded_store(const std::filesystem::path& data_directory,
                                                        const std::filesystem::path& store_id_file,
                                                        const StoreOptions& options);

}  // namespace rangefs
