#include "transfer/backup_service.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include "net/socket.h"
#include "transfer/backup_stream.h"

namespace rangefs {
namespace {

constexpr int kCancellationPollMilliseconds = 50;
constexpr std::chrono::seconds kProgressInterval{2};

}  // namespace

std::string get_backup_socket_path(int directory, uint64_t socket_id) {
  return fmt::format("/proc/self/fd/{}/backup-{}.sock", directory, socket_id);
}

BackupService::BackupService(AdminService& admin, std::filesystem::path data_directory)
    : data_directory_(std::move(data_directory)) {
  admin.add_command(kBackupCommandName, AdminAccess::kPrivileged,
                    [this](const AdminRequest& request) -> AdminResult {
                      const auto sent = send_backup(request);
                      if (!sent) return tl::make_unexpected(sent.error().message);
                      return AdminJson::object();
                    });
}

void BackupService::attach_store(LogStore& store) {
  const std::lock_guard lock{mutex_};
  store_ = &store;
  is_attached_ = true;
}

void BackupService::detach_store() {
  is_attached_ = false;
  const std::lock_guard lock{mutex_};
  store_ = nullptr;
}

IoResult<> BackupService::send_backup(const AdminRequest& request) {
  const std::shared_lock lock{mutex_};
  if (store_ == nullptr) {
    return make_io_error(IoErrorKind::kInvalid, "this server is not the primary: back up there");
  }
  const UniqueFd directory{open(data_directory_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  if (!directory) return make_system_error(errno, "open", data_directory_.native());
  const uint64_t socket_id = request.arguments.at("socket_id");
  const auto socket = connect_to({.unix_path = get_backup_socket_path(directory.get(), socket_id)},
                                 std::chrono::seconds{5});
  if (!socket) return make_io_error(IoErrorKind::kIo, "{}", socket.error().message);

  TimePoint progress_time = BootClock::now();
  const auto is_cancelled = [&](const SnapshotProgress& progress) {
    if (!is_attached_) return true;
    if (BootClock::now() - progress_time < kProgressInterval) return false;
    progress_time = BootClock::now();
    return !request.report_progress(fmt::format("the server has sent {} of {} files",
                                                progress.copied_file_count,
                                                progress.total_file_count));
  };
  return produce_backup(
      *store_, [&](std::string_view bytes, const SnapshotProgress& progress) -> IoResult<> {
        while (!bytes.empty()) {
          if (is_cancelled(progress)) {
            return make_io_error(IoErrorKind::kIo, "the server stopped serving during the backup");
          }
          const ssize_t count =
              send(socket->get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
          if (count >= 0) {
            bytes.remove_prefix(count);
          } else if (errno == EAGAIN) {
            pollfd descriptor{socket->get(), POLLOUT};
            poll(&descriptor, 1, kCancellationPollMilliseconds);
          } else {
            return make_system_error(errno, "send", "the backup");
          }
        }
        return {};
      });
}

}  // namespace rangefs
