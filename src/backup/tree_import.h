#pragma once

#include <filesystem>

#include "backup/transfer_report.h"

namespace rangefs {

struct ImportOptions {
  std::filesystem::path source_directory;
  std::filesystem::path data_directory;
  std::string target_path = "/";  ///< Within the store. Missing directories are created.
  bool overwrites_files = false;
};

/// Copies a tree into a store that no server is using, with holes, owners, modes, times and links.
///
/// A file gets its name only when it is complete, and a file that is already present with the same
/// size, modification time and permissions is skipped, so repeating an interrupted import resumes
/// it. A file that cannot be copied is a problem in `report`; only a failure of the store is an
/// error.
IoResult<> import_tree(const ImportOptions& options, TransferReport& report);

}  // namespace rangefs
