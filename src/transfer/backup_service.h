#pragma once

#include <atomic>
#include <filesystem>
#include <shared_mutex>

#include "admin/admin_service.h"
#include "storage/log_store.h"

namespace rangefs {

inline constexpr const char* kBackupCommandName = "backup";

/// The socket in the data directory on which `rangefs backup` waits for the server. `directory` is
/// a descriptor, because sockaddr_un cannot hold a long path.
std::string get_backup_socket_path(int directory, uint64_t socket_id);

/// The server's side of an online backup. The administration command "backup" streams a snapshot to
/// the caller's socket, so the server needs no access to the destination. Thread-safe.
class BackupService {
 public:
  /// Must not be destroyed before `admin.stop()`.
  BackupService(AdminService& admin, std::filesystem::path data_directory);

  /// `store` must stay valid until `detach_store` returns.
  void attach_store(LogStore& store);
  /// Cancels running backups and waits for them to end.
  void detach_store();

 private:
  IoResult<> send_backup(const AdminRequest& request);

  const std::filesystem::path data_directory_;
  std::atomic<bool> is_attached_ = false;
  std::shared_mutex mutex_;  ///< Shared by running backups.
  LogStore* store_ = nullptr;
};

}  // namespace rangefs
