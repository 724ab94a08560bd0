#pragma once

// `backup_paths` name one full backup, or an incremental one with its bases, as BackupChain takes
// them. A path of "-" is standard input.

#include "backup/live_restore.h"

namespace rangefs {

using BackupPaths = std::vector<std::filesystem::path>;

/// Verifies every checksum of each backup and that the newest has all its bases.
IoResult<> verify_backups(const BackupPaths& backup_paths, TransferReport& report);

/// Fills a data directory that is empty, absent or left by an interrupted restore. No client can
/// reclaim locks from the restored store.
IoResult<> restore_store(const BackupPaths& backup_paths,
                         const std::filesystem::path& data_directory, TransferReport& report);

/// Both restore a file or subtree on the running primary. See `restore_live_tree`.
IoResult<> restore_path_from_backup(const BackupPaths& backup_paths,
                                    const LiveRestoreOptions& options, TransferReport& report);
IoResult<> restore_path_from_snapshot(const std::string& snapshot_name,
                                      const LiveRestoreOptions& options, TransferReport& report);

}  // namespace rangefs
