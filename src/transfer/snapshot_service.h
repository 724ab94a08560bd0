#pragma once

#include "admin/admin_service.h"
#include "replication/driver/store_slot.h"

namespace rangefs {

inline constexpr const char* kRestoreCommandName = "restore";

/// Registers the commands that list, create and delete named snapshots, and restore from one.
/// `serving_slot` holds the store while this server serves it, and must outlive `admin.stop()`.
void add_snapshot_commands(AdminService& admin, const std::filesystem::path& data_directory,
                           const StoreSlot& serving_slot);

}  // namespace rangefs
