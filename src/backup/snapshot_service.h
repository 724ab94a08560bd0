#pragma once

#include "admin/admin_service.h"
#include "replication/membership/store_slot.h"

namespace rangefs {

/// With "file_id", "is_marked" and the "client_name" that has its lock, sets a restore mark, unless
/// "growth_bytes" exceed one of the file's quotas, or the "byte_count" and "file_count" of
/// "new_owner" exceed that of its "uid". Without, returns "marked_files" and "serves_root".
inline constexpr const char* kRestoreStepCommandName = "restore-step";
/// Only puts a restore from a backup, which the caller then runs, in the audit log.
inline constexpr const char* kRestoreBackupCommandName = "restore-backup";
/// Its argument "protocol_version". Commands without it can destroy or expose a file.
inline constexpr int kRestoreProtocolVersion = 1;
inline constexpr const char* kRestoreCommandName = "restore";

/// Returns the paths of the volumes that the volume map assigns to this group.
using VolumePathLister = std::function<std::vector<std::string>()>;

/// Registers the commands that list, create and delete named snapshots, and restore from one,
/// and starts their schedules. `serving_slot` holds the store while this server serves it. It must
/// outlive `admin`, and be empty by then.
void add_snapshot_commands(AdminService& admin, const std::filesystem::path& data_directory,
                           const StoreSlot& serving_slot, bool serves_root = true,
                           const VolumePathLister& list_volume_paths = {});

}  // namespace rangefs
