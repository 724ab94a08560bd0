#pragma once

#include <filesystem>

#include "backup/transfer_report.h"

namespace rangefs {

struct BackupOptions {
  std::filesystem::path data_directory;
  std::filesystem::path backup_path;  ///< "-" is standard output.
  std::filesystem::path base_path;    ///< If not empty, an earlier backup. Its chain is verified.
  std::string snapshot_name;          ///< If not empty, backs up that named snapshot.
};

/// Writes a backup of one instant of the store, through its server if one is running. An existing
/// file is replaced only after the new one is complete and synced, and never by a backup that needs
/// it as a base, lacks damaged data, may be stale or is of another store. Whatever the backup lacks
/// is a problem in `report`.
IoResult<> create_backup(const BackupOptions& options, TransferReport& report);

}  // namespace rangefs
