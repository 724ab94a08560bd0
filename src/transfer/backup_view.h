#pragma once

#include "transfer/backup_chain.h"

namespace rangefs {

/// A view of a backup that has the data of the file or subtree at `path` only. That data is
/// verified and copied to an unnamed file in the temporary directory before this returns.
IoResult<std::unique_ptr<StoreView>> load_backup_view(BackupChain& chain, std::string_view path);

}  // namespace rangefs
