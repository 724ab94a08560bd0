#pragma once

#include <filesystem>

#include "backup/transfer_report.h"

namespace rangefs {

struct ExportOptions {
  std::filesystem::path data_directory;
  std::filesystem::path output_directory;  ///< Must be empty or absent.
  std::string source_path = "/";           ///< A directory within the store.
  bool ignores_log_corruption = false;
};

/// Writes the files of a store that no server is using as a plain tree, with holes, modes, times,
/// links and, for root, owners. Changes no file of the store, and so works on a full disk.
IoResult<> export_tree(const ExportOptions& options, TransferReport& report);

}  // namespace rangefs
