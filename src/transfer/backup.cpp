#include "transfer/backup.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <future>

#include "admin/admin_client.h"
#include "net/socket.h"
#include "replication/driver/replica_disk.h"
#include "transfer/backup_service.h"
#include "transfer/backup_stream.h"
#include "transfer/store_access.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

int keep_open(FILE* /*file*/) { return 0; }

/// The destination of a backup. A regular file is written under a temporary name.
class BackupOutput {
 public:
  BackupOutput(fs::path path, TransferReport& report) : path_(std::move(path)), report_(report) {}
  ~BackupOutput() {
    if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
  }

  IoResult<> open_output() {
    std::error_code error;
    if (path_ == "-") {
      if (isatty(STDOUT_FILENO) != 0) {
        return make_io_error(IoErrorKind::kInvalid, "standard output is a terminal");
      }
      file_ = {stdout, keep_open};
    } else if (fs::exists(path_, error) && !fs::is_regular_file(path_, error)) {
      file_.reset(std::fopen(path_.c_str(), "we"));
    } else {
      RANGEFS_RETURN_IF_ERROR(resolve_symlink());
      RANGEFS_RETURN_IF_ERROR(check_is_replaceable());
      std::string pattern = path_.native() + ".partial-XXXXXX";
      const int descriptor = mkostemp(pattern.data(), O_CLOEXEC);
      if (descriptor >= 0) {
        temporary_path_ = pattern;
        file_.reset(fdopen(descriptor, "w"));
      }
    }
    if (!file_) return make_system_error(errno, "create", path_.native());
    return {};
  }

  IoResult<> write_bytes(std::string_view bytes) {
    if (std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) {
      return make_system_error(errno, "write", path_.native());
    }
    // Starts writeback early: one large flush at the end would delay a server on the same disk.
    sync_file_range(fileno(file_.get()), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
    report_.add_bytes(bytes.size());
    return {};
  }

  IoResult<> finish_output() {
    // Pipes and most devices refuse fsync with EINVAL.
    if (std::fflush(file_.get()) != 0 || (fsync(fileno(file_.get())) != 0 && errno != EINVAL)) {
      return make_system_error(errno, "write", path_.native());
    }
    if (temporary_path_.empty()) return {};
    const UniqueFd directory{open(fs::absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC)};
    if (rename(temporary_path_.c_str(), path_.c_str()) != 0 ||
        (directory && fsync(directory.get()) != 0)) {
      return make_system_error(errno, "write", path_.native());
    }
    temporary_path_.clear();
    return {};
  }

 private:
  /// The final rename would otherwise replace the link itself, such as /dev/stdout.
  IoResult<> resolve_symlink() {
    std::error_code error;
    if (!fs::is_symlink(path_, error)) return {};
    fs::path target = fs::canonical(path_, error);
    if (error) return make_system_error(error.value(), "follow the link", path_.native());
    path_ = std::move(target);
    return {};
  }

  [[nodiscard]] IoResult<> check_is_replaceable() const {
    const StdioFile file{std::fopen(path_.c_str(), "re"), std::fclose};
    if (!file && errno != ENOENT) return make_system_error(errno, "open", path_.native());
    std::error_code error;
    if (!file || fs::is_empty(path_, error) || read_backup_header(file.get(), path_.native())) {
      return {};
    }
    return make_io_error(IoErrorKind::kInvalid, "{} exists and is not a rangefs backup",
                         path_.native());
  }

  fs::path path_;
  fs::path temporary_path_;
  TransferReport& report_;
  StdioFile file_{nullptr, std::fclose};
};

IoResult<> receive_backup(const fs::path& data_directory, BackupOutput& output) {
  const UniqueFd directory{open(data_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  const uint64_t socket_id = getpid();
  const std::string socket_path = get_backup_socket_path(directory.get(), socket_id);
  absl::Cleanup remove_socket = [&] { unlink(socket_path.c_str()); };
  std::future<AdminResult> command;  // Declared first: closing the sockets ends it.
  auto listener = listen_on({.unix_path = socket_path});
  if (!listener) return make_io_error(IoErrorKind::kIo, "{}", listener.error().message);
  chmod(socket_path.c_str(), 0666);  // The server may be another user. The directory is private.
  command = std::async(std::launch::async, [&] {
    return call_admin_command(data_directory, kBackupCommandName, {{"socket_id", socket_id}},
                              TransferReport::print_message);
  });
  pollfd descriptor{listener->get(), POLLIN};
  while (poll(&descriptor, 1, 20) == 0 &&
         command.wait_for(std::chrono::seconds{0}) != std::future_status::ready) {
  }
  StdioFile input{fdopen(accept4(listener->get(), nullptr, nullptr, SOCK_CLOEXEC), "r"),
                  std::fclose};
  std::move(remove_socket).Invoke();
  IoResult<> received = make_io_error(IoErrorKind::kIo, "the server sent no backup");
  IoResult<> written;
  if (input) {
    bool is_first = true;
    received = read_backup(input.get(), "the server's backup", [&](std::string_view chunk) {
      written = output.write_bytes(encode_backup_prefix(chunk, std::exchange(is_first, false)))
                    .and_then([&] { return output.write_bytes(chunk); });
      return written;
    });
  }
  input.reset();
  const AdminResult result = command.get();
  RANGEFS_RETURN_IF_ERROR(written);
  if (!received && !result) return make_io_error(IoErrorKind::kIo, "{}", result.error());
  return received;
}

IoResult<> read_backup_file(const fs::path& path, TransferReport& report,
                            absl::FunctionRef<IoResult<>(std::string_view chunk)> visitor) {
  const StdioFile input = path == "-" ? StdioFile{stdin, keep_open}
                                      : StdioFile{std::fopen(path.c_str(), "re"), std::fclose};
  if (!input) return make_system_error(errno, "open", path.native());
  return read_backup(input.get(), path == "-" ? "standard input" : path.native(),
                     [&](std::string_view chunk) {
                       report.add_bytes(chunk.size());
                       return visitor(chunk);
                     });
}

IoResult<std::unique_ptr<SnapshotInstaller>> create_installer(const fs::path& data_directory) {
  const auto disk = open_data_directory(data_directory);
  RANGEFS_RETURN_IF_ERROR(disk);
  const auto has_store = has_complete_store(**disk);
  RANGEFS_RETURN_IF_ERROR(has_store);
  if (*has_store || !check_not_group_member(data_directory)) {
    return make_io_error(IoErrorKind::kInvalid,
                         "{} already holds a store; restore into an empty directory",
                         data_directory.native());
  }
  return SnapshotInstaller::create(*disk, {}, SnapshotUse::kRestore);
}

}  // namespace

IoResult<> create_backup(const fs::path& data_directory, const fs::path& backup_path,
                         TransferReport& report) {
  const auto offline = open_offline_store(data_directory);
  if (!offline && offline.error().kind != IoErrorKind::kLocked) RANGEFS_RETURN_IF_ERROR(offline);
  BackupOutput output{backup_path, report};
  RANGEFS_RETURN_IF_ERROR(output.open_output());
  if (offline) {
    RANGEFS_RETURN_IF_ERROR(offline->store->write_checkpoint());
    RANGEFS_RETURN_IF_ERROR(
        produce_backup(*offline->store, [&](std::string_view bytes, const SnapshotProgress&) {
          return output.write_bytes(bytes);
        }));
  } else {
    RANGEFS_RETURN_IF_ERROR(receive_backup(data_directory, output));
  }
  return output.finish_output();
}

IoResult<> verify_backup(const fs::path& backup_path, TransferReport& report) {
  return read_backup_file(backup_path, report, [](std::string_view) { return IoResult<>{}; });
}

IoResult<> restore_backup(const fs::path& backup_path, const fs::path& data_directory,
                          TransferReport& report) {
  std::unique_ptr<SnapshotInstaller> installer;
  return read_backup_file(backup_path, report, [&](std::string_view chunk) -> IoResult<> {
    if (!installer) {
      auto created = create_installer(data_directory);
      RANGEFS_RETURN_IF_ERROR(created);
      installer = std::move(*created);
    }
    RANGEFS_RETURN_IF_ERROR(installer->install_chunk(chunk));
    return {};
  });
}

}  // namespace rangefs
