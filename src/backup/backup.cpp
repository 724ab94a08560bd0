#include "backup/backup.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <future>

#include "admin/admin_client.h"
#include "backup/backup_ancestry.h"
#include "backup/backup_service.h"
#include "backup/backup_writer.h"
#include "backup/partial_file.h"
#include "backup/presence_lock.h"
#include "backup/server_priority.h"
#include "backup/store_access.h"
#include "net/socket.h"
#include "replication/membership/replica_disk.h"
#include "storage/file_io.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWritebackSize = size_t{4} << 20;

int keep_open(FILE* /*file*/) { return 0; }

/// A device such as /dev/null may take both.
bool is_standard_error(int descriptor) {
  struct stat status {};
  struct stat error_status {};
  return fstat(descriptor, &status) == 0 && fstat(STDERR_FILENO, &error_status) == 0 &&
         !S_ISCHR(status.st_mode) && status.st_dev == error_status.st_dev &&
         status.st_ino == error_status.st_ino;
}

/// The destination of a backup. A regular file is written under a temporary name.
class BackupOutput {
 public:
  BackupOutput(fs::path path, TransferReport& report) : path_(std::move(path)), report_(report) {}
  ~BackupOutput() { remove_partial_file(); }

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
      is_partial_file_ = true;
      if (UniqueFd file = create_partial_file(path_)) file_.reset(fdopen(file.release(), "w"));
    }
    if (!file_) return make_system_error(errno, "create", path_.native());
    if (is_standard_error(fileno(file_.get()))) {
      return make_io_error(IoErrorKind::kInvalid,
                           "standard error has the same destination as the backup, which its "
                           "messages would damage");
    }
    if (!is_partial_file_) read_overwritten_header();
    return {};
  }

  IoResult<> write_bytes(std::string_view bytes) {
    if (bytes.empty()) return {};
    if (std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) {
      return make_system_error(errno, "write", path_.native());
    }
    // Starts writeback early: one large flush at the end would delay a server on the same disk.
    if ((unflushed_size_ += bytes.size()) >= kWritebackSize) {
      const auto written = write_back_file(fileno(file_.get()), {},
                                           SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
      if (!written) return make_system_error(written.error(), "write", path_.native());
      unflushed_size_ = 0;
    }
    report_.add_bytes(bytes.size());
    return {};
  }

  /// A snapshot's backup does not supersede the later increments that need the destination.
  [[nodiscard]] IoResult<> check_keeps_later_states(const BackupHeader& snapshot) const {
    if (!replaced_header_) return {};
    const auto later_path = find_later_increment(fs::absolute(path_).parent_path(),
                                                 *replaced_header_, snapshot.cursor.position);
    if (!later_path) return {};
    return make_io_error(IoErrorKind::kInvalid,
                         "replacing {} would lose the backup {}, which is newer than the snapshot; "
                         "choose another name",
                         path_.native(), *later_path);
  }

  [[nodiscard]] IoResult<> check_replaced_store(const StoreId& store_id) const {
    if (replaced_store_id_.value_or(store_id) == store_id) return {};
    return make_io_error(IoErrorKind::kInvalid,
                         "{} is a backup of another store; remove it, or choose another name",
                         path_.native());
  }

  [[nodiscard]] IoResult<> check_keeps_bases(const BackupAncestry& ancestry) const {
    if (!replaced_header_ || !ancestry.includes(*replaced_header_)) return {};
    return make_io_error(IoErrorKind::kInvalid,
                         "an increment cannot replace its own base {}; choose another name, or "
                         "omit --base",
                         path_.native());
  }

  /// If the destination holds a backup, changes it to another name.
  IoResult<> keep_existing_backup() {
    std::error_code error;
    if (!is_partial_file_ || !fs::exists(path_, error) || fs::is_empty(path_, error)) {
      return {};
    }
    report_.print_note(fmt::format("{0} is kept; this backup is {0}.incomplete", path_.native()));
    path_ += ".incomplete";
    return check_is_replaceable();
  }

  /// Other backups may have run since the start, so this examines the destination and the bases
  /// again. `ancestry` is that of the base, if `header` has one.
  IoResult<> finish_output(const std::optional<BackupHeader>& header,
                           const BackupAncestry& ancestry) {
    // Pipes and most devices refuse fsync with EINVAL.
    if (std::fflush(file_.get()) != 0 || (fsync(fileno(file_.get())) != 0 && errno != EINVAL)) {
      return make_system_error(errno, "write", path_.native());
    }
    const bool is_increment = header && header->base_backup_id != 0;
    if (is_increment) RANGEFS_RETURN_IF_ERROR(ancestry.check_not_replaced());
    if (!is_partial_file_) return {};
    const uint64_t examined_id = replaced_header_.value_or(BackupHeader{}).backup_id;
    RANGEFS_RETURN_IF_ERROR(check_is_replaceable());
    if (header) RANGEFS_RETURN_IF_ERROR(check_replaced_store(header->store_id));
    if (is_increment) RANGEFS_RETURN_IF_ERROR(check_keeps_bases(ancestry));
    if (header && replaced_header_ && replaced_header_->backup_id != examined_id &&
        replaced_header_->cursor.position > header->cursor.position) {
      return make_io_error(IoErrorKind::kInvalid, "a newer backup has been written to {} meanwhile",
                           path_.native());
    }
    const UniqueFd directory{open(fs::absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC)};
    if (!rename_partial_file(path_) || (directory && fsync(directory.get()) != 0)) {
      return make_system_error(errno, "write", path_.native());
    }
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

  /// A block device, or a regular file as standard output, is overwritten in place.
  void read_overwritten_header() {
    const fs::path descriptor_path = fmt::format("/proc/self/fd/{}", fileno(file_.get()));
    std::error_code error;
    const fs::file_status status = fs::status(descriptor_path, error);
    if (!fs::is_block_file(status) && !fs::is_regular_file(status)) return;
    const auto backup = BackupFile::open(descriptor_path);
    if (backup) replaced_header_ = backup->get_header();
  }

  IoResult<> check_is_replaceable() {
    replacement_lock_ = lock_byte(path_, kReplacementLockOffset);
    StdioFile file{std::fopen(path_.c_str(), "re"), std::fclose};
    if (!file && errno != ENOENT) return make_system_error(errno, "open", path_.native());
    std::error_code error;
    if (!file || fs::is_empty(path_, error)) return {};
    auto backup = BackupFile::open(std::move(file), path_);
    if (backup) {
      replaced_header_ = backup->get_header();
      replaced_store_id_ = backup->read_store_id();
    }
    if (backup || backup.error().kind == IoErrorKind::kCorrupt) return {};
    return make_io_error(IoErrorKind::kInvalid, "{} exists and is not a rangefs backup",
                         path_.native());
  }

  fs::path path_;
  bool is_partial_file_ = false;
  UniqueFd replacement_lock_;
  std::optional<StoreId> replaced_store_id_;
  std::optional<BackupHeader> replaced_header_;
  TransferReport& report_;
  size_t unflushed_size_ = 0;
  StdioFile file_{nullptr, std::fclose};
};

/// Reads a backup from a socket, and closes that.
using BackupReceiver = absl::FunctionRef<IoResult<>(StdioFile input)>;

IoResult<> receive_from_store(LogStore& store, const BackupRequest& request,
                              BackupReceiver receive_backup) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error(errno, "create", "a socket pair");
  }
  auto sender = std::async(std::launch::async, [&] {
    const UniqueFd socket{sockets[1]};
    return send_backup(store, request, socket.get(), [](const SnapshotProgress&) { return false; });
  });
  IoResult<> received = receive_backup({fdopen(sockets[0], "r"), std::fclose});
  RANGEFS_RETURN_IF_ERROR(sender.get());
  return received;
}

IoResult<> receive_from_server(const fs::path& data_directory, const BackupRequest& request,
                               BackupReceiver receive_backup) {
  const AdminSocketPath directory{data_directory};
  // Commands in different containers can have the same PID.
  const uint64_t socket_id = make_random_source(std::nullopt)();
  const std::string socket_path = get_backup_socket_path(directory, socket_id);
  absl::Cleanup remove_socket = [&] { unlink(socket_path.c_str()); };
  std::future<AdminResult> command;  // Declared first: closing the sockets ends it.
  auto listener = listen_on({.unix_path = socket_path});
  if (!listener) return make_io_error(IoErrorKind::kIo, "{}", listener.error().message);
  chmod(socket_path.c_str(), 0666);  // The server may be another user. The directory is private.
  // Without `reads_restore_marks`, a server of 0.4.0 refuses to send a partly restored file.
  AdminJson arguments = {{"socket_id", socket_id},
                         {"reads_restore_marks", true},
                         {"format_version", kBackupFormatVersion}};
  if (request.snapshot_name) arguments["snapshot"] = *request.snapshot_name;
  if (request.base) arguments["base"] = absl::BytesToHexString(encode_value(*request.base));
  if (request.base_epoch_start) arguments["base_epoch_start"] = *request.base_epoch_start;
  if (request.base_epoch_id) {
    arguments["base_epoch_id"] = absl::BytesToHexString(encode_value(*request.base_epoch_id));
  }
  arguments["lineage"] = absl::BytesToHexString(encode_value(request.lineage));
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
  IoResult<> received = make_io_error(IoErrorKind::kIo, "the server sent no backup");
  if (input) received = receive_backup(std::move(input));
  const AdminResult result = command.get();
  if (!result) return make_io_error(IoErrorKind::kIo, "{}", result.error());
  return received;
}

/// Gives `request` the base, unless the increment might then not restore. Returns the reason if so.
IoResult<std::string> select_base(const BackupOptions& options, const BackupOutput& output,
                                  BackupRequest& request, BackupAncestry& ancestry) {
  auto base = BackupFile::open(options.base_path);
  if (std::error_code error; !base) {
    if (base.error().kind == IoErrorKind::kCorrupt) return base.error().message;
    if (options.base_path != "-" && !fs::exists(options.base_path, error) && !error)
      return "it is absent";
    if (fs::file_size(options.base_path, error) < kBackupSignature.size()) return "it is truncated";
    return tl::make_unexpected(base.error());
  }
  if (!base->get_header()) return "it has format version 1";
  ancestry = trace_ancestry(*base);
  RANGEFS_RETURN_IF_ERROR(output.check_keeps_bases(ancestry));
  if (const auto checked = ancestry.check_not_replaced(); !checked) return checked.error().message;
  if (ancestry.defect.empty()) ancestry.defect = find_defect(*base);
  if (!ancestry.defect.empty()) return ancestry.defect;
  if (!ancestry.reaches_full_backup()) {
    return "an earlier file of its chain is absent, and cannot be verified";
  }
  if (!base->get_epoch_start() && !check_not_group_member(options.data_directory)) {
    return "an earlier version wrote it, so it cannot reveal a rollback of the whole group";
  }
  request.base = base->get_header();
  request.base_epoch_start = base->get_epoch_start();
  if (!base->get_epoch_ids().empty()) request.base_epoch_id = base->get_epoch_ids().back();
  request.lineage.full_position = ancestry.headers.back().cursor.position;
  if (std::error_code error; base->is_regular_file()) {
    request.lineage.base_path = fs::canonical(options.base_path, error);
  }
  return "";
}

/// The store is as safe as after a crash.
[[noreturn]] void exit_for_server() {
  remove_partial_file();
  TransferReport::print_message("the server is starting and needs its store; repeat the backup");
  std::_Exit(1);
}

/// Fails with kLocked, before it calls `receive_backup`, if the store is in use.
IoResult<> receive_from_directory(const fs::path& data_directory, const BackupRequest& request,
                                  BackupReceiver receive_backup) {
  const ServerStartWatcher watcher{data_directory, exit_for_server};
  if (watcher.was_server_running())
    return make_io_error(IoErrorKind::kLocked, "a server is running");
  const auto offline = open_offline_store(data_directory);
  RANGEFS_RETURN_IF_ERROR(offline);
  return receive_from_store(*offline->store, request, receive_backup);
}

}  // namespace

IoResult<> create_backup(const BackupOptions& options, TransferReport& report) {
  BackupOutput output{options.backup_path, report};
  RANGEFS_RETURN_IF_ERROR(output.open_output());
  BackupRequest request;
  if (!options.snapshot_name.empty()) request.snapshot_name = options.snapshot_name;
  BackupAncestry ancestry;
  const auto base_defect =
      options.base_path.empty() ? "" : select_base(options, output, request, ancestry);
  RANGEFS_RETURN_IF_ERROR(base_defect);

  BackupOmissions omissions;
  std::optional<BackupHeader> header;
  IoResult<> written;  // Its error is the cause of any that the sender then reports.
  // Verifies the stream as it copies it.
  const auto receive_backup = [&](StdioFile input) -> IoResult<> {
    auto file = BackupFile::open(
        std::move(input), "the server's backup",
        [&](std::string_view bytes) { return written = output.write_bytes(bytes); });
    RANGEFS_RETURN_IF_ERROR(file);
    if (!file->get_header() && request.snapshot_name) {
      return make_io_error(IoErrorKind::kInvalid, "the server has no snapshots");
    }
    header = file->get_header();
    if (header) written = output.check_replaced_store(header->store_id);
    if (written && request.snapshot_name) written = output.check_keeps_later_states(*header);
    RANGEFS_RETURN_IF_ERROR(written);
    if (!options.base_path.empty() &&
        file->get_header().value_or(BackupHeader{}).base_backup_id == 0) {
      report.print_note(fmt::format(
          "this is a full backup, because {} cannot be its base: {}", options.base_path.native(),
          base_defect->empty() ? "it is not an earlier state of the store" : *base_defect));
    }
    return file->verify_contents(omissions);
  };
  auto received = receive_from_directory(options.data_directory, request, receive_backup);
  const bool is_online = !received && received.error().kind == IoErrorKind::kLocked;
  if (is_online) received = receive_from_server(options.data_directory, request, receive_backup);
  RANGEFS_RETURN_IF_ERROR(written);
  RANGEFS_RETURN_IF_ERROR(received);
  omissions.report_lost_data(report);
  omissions.report_volumes(report);
  const auto staleness = is_online ? std::nullopt : describe_staleness(options.data_directory);
  if (staleness) report.add_problem(*staleness);
  // The existing backup may have the only copy of what this one lacks.
  if (omissions.has_lost_data() || staleness) {
    RANGEFS_RETURN_IF_ERROR(output.keep_existing_backup());
  }
  return output.finish_output(header, ancestry);
}

}  // namespace rangefs
