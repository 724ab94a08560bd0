#pragma once

#include "backup/backup_chain.h"

namespace rangefs {

/// A view whose defects are known without reading its data.
class VerifiedView : public StoreView {
 public:
  [[nodiscard]] virtual bool is_partly_restored(FileId file_id) const = 0;
};

/// A view of a backup that has the data of the file or subtree at `path` only. That data is
/// verified and copied to an unnamed file in the temporary directory before this returns.
IoResult<std::unique_ptr<VerifiedView>> load_backup_view(BackupChain& chain, std::string_view path);

}  // namespace rangefs
