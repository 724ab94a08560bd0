#include "transfer/backup.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <future>

#include "admin/admin_client.h"
#include "net/socket.h"
#include "transfer/backup_file.h"
#include "transfer/backup_service.h"
#include "transfer/backup_writer.h"
#include "transfer/store_access.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWritebackSize = size_t{4} << 20;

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
    if (bytes.empty()) return {};
    if (std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) {
      return make_system_error(errno, "write", path_.native());
    }
    // Starts writeback early: one large flush at the end would delay a server on the same disk.
    if ((unflushed_size_ += bytes.size()) >= kWritebackSize) {
      sync_file_range(fileno(file_.get()), 0, 0,
                      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
      unflushed_size_ = 0;
    }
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
    StdioFile file{std::fopen(path_.c_str(), "re"), std::fclose};
    if (!file && errno != ENOENT) return make_system_error(errno, "open", path_.native());
    std::error_code error;
    if (!file || fs::is_empty(path_, error)) return {};
    const auto backup = BackupFile::open(std::move(file), path_);
    if (backup || backup.error().kind == IoErrorKind::kCorrupt) return {};
    return make_io_error(IoErrorKind::kInvalid, "{} exists and is not a rangefs backup",
                         path_.native());
  }

  fs::path path_;
  fs::path temporary_path_;
  TransferReport& report_;
  size_t unflushed_size_ = 0;
  StdioFile file_{nullptr, std::fclose};
};

/// Verifies the stream as it copies it. Returns whether the backup is incremental.
IoResult<bool> receive_backup(const fs::path& data_directory, const BackupRequest& request,
                              BackupOutput& output) {
  const AdminSocketPath directory{data_directory};
  const uint64_t socket_id = getpid();
  const std::string socket_path = get_backup_socket_path(directory, socket_id);
  absl::Cleanup remove_socket = [&] { unlink(socket_path.c_str()); };
  std::future<AdminResult> command;  // Declared first: closing the sockets ends it.
  auto listener = listen_on({.unix_path = socket_path});
  if (!listener) return make_io_error(IoErrorKind::kIo, "{}", listener.error().message);
  chmod(socket_path.c_str(), 0666);  // The server may be another user. The directory is private.
  AdminJson arguments = {{"socket_id", socket_id}};
  if (request.snapshot_name) arguments["snapshot"] = *request.snapshot_name;
  if (request.base) arguments["base"] = absl::BytesToHexString(encode_value(*request.base));
  command = std::async(std::launch::async, [&, arguments] {
    return call_admin_command(data_directory, kBackupCommandName, arguments,
                              TransferReport::print_message);
  });
  pollfd descriptor{listener->get(), POLLIN};
  while (poll(&descriptor, 1, 20) == 0 &&
         command.wait_for(std::chrono::seconds{0}) != std::future_status::ready) {
  }
  StdioFile input{fdopen(accept4(listener->get(), nullptr, nullptr, SOCK_CLOEXEC), "r"),
                  std::fclose};
  std::move(remove_socket).Invoke();
  IoResult<bool> received = make_io_error(IoErrorKind::kIo, "the server sent no backup");
  IoResult<> written;
  if (input) {
    const auto copy_bytes = [&](std::string_view bytes) {
      return written = output.write_bytes(bytes);
    };
    received = BackupFile::open(std::move(input), "the server's backup", copy_bytes)
                   .and_then([&](BackupFile&& file) -> IoResult<bool> {
                     if (!file.get_header() && request.snapshot_name) {
                       return make_io_error(IoErrorKind::kInvalid, "the server has no snapshots");
                     }
                     RANGEFS_RETURN_IF_ERROR(file.verify_contents());
                     return file.get_header().value_or(BackupHeader{}).base_backup_id != 0;
                   });
  }
  const AdminResult result = command.get();
  RANGEFS_RETURN_IF_ERROR(written);
  if (!received && !result) return make_io_error(IoErrorKind::kIo, "{}", result.error());
  return received;
}

IoResult<BackupRequest> make_request(const BackupOptions& options) {
  BackupRequest request;
  if (!options.snapshot_name.empty()) request.snapshot_name = options.snapshot_name;
  if (options.base_path.empty()) return request;
  if (std::error_code error; fs::equivalent(options.base_path, options.backup_path, error)) {
    return make_io_error(IoErrorKind::kInvalid, "an increment cannot replace its own base {}",
                         options.base_path.native());
  }
  const auto base = BackupFile::open(options.base_path);
  RANGEFS_RETURN_IF_ERROR(base);
  request.base = base->get_header();
  return request;
}

}  // namespace

IoResult<> create_backup(const BackupOptions& options, TransferReport& report) {
  const auto request = make_request(options);
  RANGEFS_RETURN_IF_ERROR(request);
  const auto offline = open_offline_store(options.data_directory);
  if (!offline && offline.error().kind != IoErrorKind::kLocked) RANGEFS_RETURN_IF_ERROR(offline);
  BackupOutput output{options.backup_path, report};
  RANGEFS_RETURN_IF_ERROR(output.open_output());
  const auto is_incremental =
      offline ? write_backup(*offline->store, *request,
                             [&](std::string_view bytes, const SnapshotProgress&) {
                               return output.write_bytes(bytes);
                             })
              : receive_backup(options.data_directory, *request, output);
  RANGEFS_RETURN_IF_ERROR(is_incremental);
  if (!*is_incremental && !options.base_path.empty()) {
    report.print_note(
        fmt::format("this is a full backup, because {} has format version 1 or is not an earlier "
                    "state of the store",
                    options.base_path.native()));
  }
  return output.finish_output();
}

}  // namespace rangefs
