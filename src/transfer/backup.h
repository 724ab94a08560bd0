#pragma once

// A `backup_path` of "-" is standard output or input.

#include <filesystem>

#include "transfer/transfer_report.h"

namespace rangefs {

/// Writes a backup of one instant of the store, through its server if one is running. An existing
/// file is replaced only after the new one is complete and synced.
IoResult<> create_backup(const std::filesystem::path& data_directory,
                         const std::filesystem::path& backup_path, TransferReport& report);

/// Verifies every checksum of a backup.
IoResult<> verify_backup(const std::filesystem::path& backup_path, TransferReport& report);

/// Fills a data directory that is empty, absent or left by an interrupted restore. No client can
/// reclaim locks from the restored store.
IoResult<> restore_backup(const std::filesystem::path& backup_path,
                          const std::filesystem::path& data_directory, TransferReport& report);

}  // namespace rangefs
