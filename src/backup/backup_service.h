#pragma once

#include <filesystem>

#include "admin/admin_service.h"
#include "admin/admin_socket.h"
#include "backup/backup_writer.h"
#include "replication/membership/store_slot.h"

namespace rangefs {

inline constexpr const char* kBackupCommandName = "backup";

/// Writes a backup to `socket`. Polls `is_cancelled` also while the receiver does not read.
IoResult<> send_backup(LogStore& store, const BackupRequest& request, int socket,
                       absl::FunctionRef<bool(const SnapshotProgress&)> is_cancelled);

/// The socket in the data directory on which `rangefs backup` waits for the server.
std::string get_backup_socket_path(const AdminSocketPath& directory, uint64_t socket_id);

/// The store if it holds every committed change, or why it does not.
using CurrentStoreSource = std::function<IoResult<std::shared_ptr<StoreSlot::Reference>>()>;

/// Registers the server's side of an online backup. The command streams the backup to the caller's
/// socket, so the server needs no access to the destination.
void add_backup_command(AdminService& admin, const std::filesystem::path& data_directory,
                        CurrentStoreSource acquire_store);

}  // namespace rangefs
