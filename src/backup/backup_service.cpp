#include "backup/backup_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "admin/server_slot.h"
#include "net/socket.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr int kCancellationPollMilliseconds = 20;
constexpr std::chrono::seconds kProgressInterval{2};
constexpr std::chrono::milliseconds kGracePollInterval{100};
/// Each has a connection of the administration socket, and buffers, for as long as it is stalled.
constexpr size_t kMaxBackupCount = 32;

IoResult<BackupRequest> parse_request(const AdminJson& arguments) {
  if (arguments.value("format_version", 0) < kBackupFormatVersion) {
    return make_io_error(
        IoErrorKind::kInvalid,
        "this server writes backup format {}; use the backup command of its version",
        kBackupFormatVersion);
  }
  BackupRequest request;
  if (arguments.contains("snapshot")) request.snapshot_name = arguments["snapshot"];
  if (arguments.contains("base_epoch_start")) {
    request.base_epoch_start = arguments["base_epoch_start"].get<LogPosition>();
  }
  const auto decode_argument = [&](const char* name, auto& value) {
    return decode_value(absl::HexStringToBytes(arguments[name].get<std::string>()), value);
  };
  if ((arguments.contains("base") && !decode_argument("base", request.base.emplace())) ||
      (arguments.contains("base_epoch_id") &&
       !decode_argument("base_epoch_id", request.base_epoch_id.emplace())) ||
      (arguments.contains("lineage") && !decode_argument("lineage", request.lineage))) {
    return make_io_error(IoErrorKind::kInvalid,
                         "the argument base, base_epoch_id or lineage is malformed");
  }
  return request;
}

IoResult<> serve_backup(const std::filesystem::path& data_directory,
                        const StoreSlot::Reference& reference, const AdminRequest& request,
                        bool is_standby) {
  auto backup_request = parse_request(request.arguments);
  RANGEFS_RETURN_IF_ERROR(backup_request);
  backup_request->wait_for_commit = reference.wait_for_commit;
  const AdminSocketPath directory{data_directory};
  if (!directory) return make_system_error(errno, "open", data_directory.native());
  const uint64_t socket_id = request.arguments.at("socket_id");
  const auto socket = connect_to({.unix_path = get_backup_socket_path(directory, socket_id)},
                                 std::chrono::seconds{5});
  if (!socket) return make_io_error(IoErrorKind::kIo, "{}", socket.error().message);

  TimePoint progress_time = BootClock::now();
  const uint64_t initial_used_bytes = reference.store.get_pool_space().used_bytes;
  bool has_filled_disk = false;
  const auto is_cancelled = [&](const SnapshotProgress& progress) {
    // The primary does not keep the blocks that this backup pins, so it would not refuse writes.
    const PoolSpace space = reference.store.get_pool_space();
    has_filled_disk = is_standby && !backup_request->snapshot_name &&
                      space.used_bytes > std::max(initial_used_bytes, space.capacity_bytes);
    if (has_filled_disk || reference.stop_token.stop_requested()) return true;
    if (BootClock::now() - progress_time < kProgressInterval) return false;
    progress_time = BootClock::now();
    return !request.report_progress(fmt::format("the server has sent {} of {} files",
                                                progress.copied_file_count,
                                                progress.total_file_count));
  };
  IoResult<> sent = send_backup(reference.store, *backup_request, socket->get(), is_cancelled);
  if (!has_filled_disk) return sent;
  return make_io_error(IoErrorKind::kNoSpace,
                       "the standby's disk filled during the backup, which keeps every overwritten "
                       "block; add space, or use a faster destination");
}

/// A standby's equivalent of `AdminService::wait_for_resent_writes`.
IoResult<> wait_for_primary_grace(const StoreSlot::Reference& reference,
                                  const AdminRequest& request) {
  for (TimePoint report_time; !reference.store.list_rows<GraceRow>().empty();) {
    const bool is_report_due = BootClock::now() >= report_time;
    if (is_report_due) report_time = BootClock::now() + kProgressInterval;
    if (reference.stop_token.stop_requested() ||
        !request.report_progress(
            is_report_due ? "waiting for clients that may resend writes to the primary" : "")) {
      return make_io_error(IoErrorKind::kIo, "the server closed its store during the backup");
    }
    std::this_thread::sleep_for(kGracePollInterval);
  }
  return {};
}

}  // namespace

IoResult<> send_backup(LogStore& store, const BackupRequest& request, int socket,
                       absl::FunctionRef<bool(const SnapshotProgress&)> is_cancelled) {
  return write_backup(
      store, request, [&](std::string_view bytes, const SnapshotProgress& progress) -> IoResult<> {
        while (!is_cancelled(progress)) {
          if (bytes.empty()) return {};
          const ssize_t count =
              send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
          if (count >= 0) {
            bytes.remove_prefix(count);
          } else if (errno == EAGAIN) {
            pollfd descriptor{socket, POLLOUT};
            poll(&descriptor, 1, kCancellationPollMilliseconds);
          } else {
            return make_system_error(errno, "send", "the backup");
          }
        }
        return make_io_error(IoErrorKind::kIo, "the server closed its store during the backup");
      });
}

std::string get_backup_socket_path(const AdminSocketPath& directory, uint64_t socket_id) {
  return directory.get_path(fmt::format("backup-{}.sock", socket_id).c_str());
}

void add_backup_command(AdminService& admin, const std::filesystem::path& data_directory,
                        CurrentStoreSource acquire_store) {
  const auto backup_count = std::make_shared<std::atomic<size_t>>(0);
  admin.add_command(
      kBackupCommandName, AdminAccess::kPrivileged,
      [&admin, data_directory, backup_count,
       acquire_store = std::move(acquire_store)](const AdminRequest& request) -> AdminResult {
        const absl::Cleanup decrement_count = [&] { --*backup_count; };
        if (++*backup_count > kMaxBackupCount) {
          return tl::make_unexpected(
              fmt::format("{} backups are running already", kMaxBackupCount));
        }
        // This waits through a failover, so it must precede the waits for the grace period.
        const IoResult<> sent = acquire_store().and_then([&](const auto& reference) -> IoResult<> {
          const bool is_standby = !admin.get_server_slot().get_server();
          if (!request.arguments.contains("snapshot") && is_standby) {
            RANGEFS_RETURN_IF_ERROR(wait_for_primary_grace(*reference, request));
          }
          if (!request.arguments.contains("snapshot") && !is_standby) {
            const auto waited = admin.wait_for_resent_writes(request, reference->stop_token);
            if (!waited) return make_io_error(IoErrorKind::kIo, "{}", waited.error());
          }
          return serve_backup(data_directory, *reference, request, is_standby);
        });
        if (!sent) return tl::make_unexpected(sent.error().message);
        return AdminJson::object();
      });
}

}  // namespace rangefs
