#include "cli/mount_supervisor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>
#include <cstring>
#include <fstream>

#include "admin/health.h"
#include "base/check.h"
#include "base/thread_start.h"
#include "base/time.h"
#include "cli/spawn_process.h"
#include "mount/mount_options.h"
#include "mount/mountpoint.h"
#include "mount/process/process_tree.h"
#include "net/error.h"
#include "net/mount_key.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLockFileName = "mount.lock";
constexpr std::string_view kLogFileName = "mount.log";
constexpr std::string_view kKeyFileName = "mount.key";
constexpr std::chrono::milliseconds kPollInterval{100};
constexpr std::chrono::milliseconds kMaxRestartDelay{10'000};

std::string read_from_offset(const fs::path& path, uintmax_t offset) {
  std::ifstream file(path);
  file.seekg(static_cast<std::streamoff>(offset));
  std::string text(std::istreambuf_iterator<char>(file), {});
  absl::StripAsciiWhitespace(&text);
  return text;
}

/// Returns no descriptor while a starting mount process holds the lock. A mount process of 0.5.0
/// keeps a flock of the file until it exits, so this is an OFD lock.
UniqueFd try_lock_file(const fs::path& path) {
  UniqueFd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const struct flock lock { .l_type = F_WRLCK };
  if (file && fcntl(file.get(), F_OFD_SETLK, &lock) != 0) file.reset();
  return file;
}

bool is_mount_starting(const fs::path& lock_path) {
  const UniqueFd file(open(lock_path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock {
    .l_type = F_RDLCK
  };
  return file && fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

/// Also true for a mount of 0.4.0, which has no record, while its process holds its flock.
bool has_mount_process(const fs::path& mountpoint, const fs::path& lock_path) {
  if (mount::find_mount_record(mountpoint)) return mount::has_running_mount(mountpoint);
  const UniqueFd file(open(lock_path.c_str(), O_RDONLY | O_CLOEXEC));
  return file && flock(file.get(), LOCK_SH | LOCK_NB) != 0 && mount::find_rangefs_mount(mountpoint);
}

/// Fails if the mount that was started from `data_directory` runs, but cannot serve `mountpoint`.
tl::expected<void, std::string> check_running_mount(const fs::path& data_directory,
                                                    const fs::path& mountpoint) {
  const fs::path lock_path = data_directory / kLockFileName;
  const std::string description = read_from_offset(lock_path, 0);
  const fs::path previous_mountpoint = description.substr(description.find(' ') + 1);
  if (description.empty() || !has_mount_process(previous_mountpoint, lock_path)) return {};
  const auto entry = mount::find_rangefs_mount(previous_mountpoint);
  if (!entry) return {};
  constexpr std::string_view kScheme = "unix:";
  const std::string first_address = entry->source.substr(0, entry->source.find(','));
  const fs::path socket_directory =
      first_address.starts_with(kScheme)
          ? fs::path{first_address.substr(kScheme.size())}.parent_path()
          : data_directory;
  std::error_code error;
  const bool is_reachable = fs::equivalent(socket_directory, data_directory, error);
  if (mount::resolve_mountpoint(mountpoint) != mount::resolve_mountpoint(previous_mountpoint)) {
    // A copy of a data directory names the mount of the original.
    if (!is_reachable) return {};
    return tl::make_unexpected(
        fmt::format("mount={}: this data directory is still mounted at {}; unmount that first",
                    mountpoint.native(), previous_mountpoint.native()));
  }
  // With further addresses, a member's mount finds its group without the socket.
  if (is_reachable || first_address != entry->source) return {};
  return tl::make_unexpected(fmt::format(
      "mount={0}: the mount there connects to {1}, which is not in data_dir={2}; to keep its "
      "locks, "
      "make {3} a symbolic link to that directory; otherwise end its programs and run `umount -c "
      "{0}`",
      mountpoint.native(), entry->source, data_directory.native(), socket_directory.native()));
}

std::string read_log_end(const fs::path& path, uintmax_t offset) {
  constexpr size_t kMaxQuotedSize = 500;
  std::error_code error;
  const uintmax_t size = fs::file_size(path, error);
  return error ? ""
               : read_from_offset(path, std::max(offset, size - std::min(size, kMaxQuotedSize)));
}

tl::expected<void, std::string> write_key_file(const fs::path& path, const std::string& text) {
  if (read_from_offset(path, 0) == text) return {};
  const std::string temporary_path = path.native() + ".new";
  const UniqueFd file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file || write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    return tl::make_unexpected(
        fmt::format("cannot write {}: {}", path.native(), std::strerror(errno)));
  }
  return {};
}

}  // namespace

tl::expected<void, std::string> MountSupervisor::check_data_directory(
    const fs::path& data_directory) {
  const std::string path = data_directory / "";
  if (path.find(',') == std::string::npos && path.find(":/") == std::string::npos) return {};
  return tl::make_unexpected(
      fmt::format(R"(data_dir={}: with mount, the path must contain neither "," nor ":/")",
                  data_directory.native()));
}

tl::expected<void, std::string> MountSupervisor::write_server_keys(
    const fs::path& data_directory, const std::vector<std::string>& public_keys) {
  return write_key_file(get_server_keys_path(data_directory / kKeyFileName),
                        absl::StrJoin(public_keys, "\n"));
}

tl::expected<void, std::string> MountSupervisor::prepare_mountpoint(const fs::path& data_directory,
                                                                    const fs::path& mountpoint) {
  if (const auto path = mount::resolve_mountpoint(mountpoint); !path) {
    return tl::make_unexpected(fmt::format("mount={}: {}", mountpoint.native(), path.error()));
  }
  // A working directory in the mount would keep its successor fenced.
  if (const auto entry = mount::find_rangefs_mount(mountpoint);
      entry && mount::read_device_number("/proc/self/cwd") == entry->device) {
    RANGEFS_CHECK(chdir("/") == 0);
  }
  return check_running_mount(data_directory, mountpoint);
}

bool MountSupervisor::is_mounted(const fs::path& data_directory, const fs::path& mountpoint) {
  return has_mount_process(mountpoint, data_directory / kLockFileName);
}

void MountSupervisor::check_health(const fs::path& data_directory, const fs::path& mountpoint,
                                   Health& health) {
  const fs::path lock_path = data_directory / kLockFileName;
  const fs::path log_path = data_directory / kLogFileName;
  if (!is_mounted(data_directory, mountpoint)) {
    health.problems.push_back(
        fmt::format("{} has no running mount; see {}", mountpoint.native(), log_path.native()));
  } else if (is_mount_starting(lock_path)) {
    std::error_code error;
    const bool is_overdue =
        fs::file_time_type::clock::now() - fs::last_write_time(lock_path, error) > kMaxRestartDelay;
    (is_overdue ? health.problems : health.warnings)
        .push_back(fmt::format("calls on {} wait, because its mount has not connected yet; see {}",
                               mountpoint.native(), log_path.native()));
  }
}

tl::expected<std::unique_ptr<MountSupervisor>, std::string> MountSupervisor::start(
    MountSupervisorOptions options) {
  if (is_mounted(options.data_directory, options.mountpoint)) {
    spdlog::info("{} is still mounted", options.mountpoint.native());
  }
  if (const auto written =
          write_key_file(options.data_directory / kKeyFileName, options.mount_secret);
      !written) {
    return tl::make_unexpected(written.error());
  }
  std::unique_ptr<MountSupervisor> supervisor(new MountSupervisor(std::move(options)));
  supervisor->thread_ = try_start_thread(
      [self = supervisor.get()](const std::stop_token& token) { self->run_supervisor(token); });
  if (!supervisor->thread_.joinable()) {
    return tl::make_unexpected("cannot start the thread that supervises the mount");
  }
  return supervisor;
}

void MountSupervisor::run_supervisor(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stop_signal;
  std::unique_lock lock(mutex);
  Duration restart_delay = kPollInterval;
  TimePoint start_time;
  while (!stop_token.stop_requested()) {
    std::erase_if(child_pids_, [this](pid_t child_pid) {
      int status = 0;
      if (waitpid(child_pid, &status, WNOHANG) == 0) return false;
      report_mount_exit(status);
      return true;
    });
    const Duration elapsed = BootClock::now() - start_time;
    if (elapsed >= restart_delay && !is_mounted(options_.data_directory, options_.mountpoint)) {
      // A starting process can have mounted and released the lock since that check.
      if (const UniqueFd lock_file = try_lock_file(options_.data_directory / kLockFileName);
          lock_file && !is_mounted(options_.data_directory, options_.mountpoint)) {
        restart_delay = elapsed > 2 * kMaxRestartDelay
                            ? kPollInterval
                            : std::min<Duration>(2 * restart_delay, kMaxRestartDelay);
        start_time += elapsed;
        start_mount_process(lock_file.get());
      }
    }
    stop_signal.wait_for(lock, stop_token, kPollInterval, [] { return false; });
  }
}

void MountSupervisor::start_mount_process(int lock_file) {
  static_assert(kInheritedDescriptor == mount::kStartLockDescriptor);
  const fs::path& mountpoint = options_.mountpoint;
  std::error_code error;
  const fs::path log_file = options_.data_directory / kLogFileName;
  log_offset_ = fs::exists(log_file, error) ? fs::file_size(log_file, error) : 0;
  const auto pid =
      spawn_process("/proc/self/exe",
                    {"rangefs", "mount", options_.server_address, mountpoint,
                     fmt::format("--options=supervised,all_groups,{}mount_key={}",
                                 options_.allows_shared_mappings ? "shared_mappings," : "",
                                 (options_.data_directory / kKeyFileName).native())},
                    log_file, lock_file);
  if (!pid) {
    spdlog::error("{}", pid.error().message);
    return;
  }
  child_pids_.push_back(*pid);
  std::ofstream(options_.data_directory / kLockFileName)
      << *pid << ' ' << mountpoint.native() << '\n';
  spdlog::info("mounting {} with process {}", mountpoint.native(), *pid);
}

void MountSupervisor::report_mount_exit(int wait_status) const {
  spdlog::error("the mount process of {} ended with {} {} and will be restarted; its log ends: {}",
                options_.mountpoint.native(), WIFEXITED(wait_status) ? "exit code" : "signal",
                WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : WTERMSIG(wait_status),
                read_log_end(options_.data_directory / kLogFileName, log_offset_));
}

bool MountSupervisor::unmount_if_unused() {
  constexpr int kMaxAttemptCount = 40;
  constexpr std::chrono::milliseconds kRetryInterval{50};
  thread_ = {};
  // Any call in progress makes the mount busy, such as a statx by the starting mount process.
  for (int attempt_count = 1; !try_unmount(); ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

bool MountSupervisor::try_unmount() const {
  if (mount::find_rangefs_mount(options_.mountpoint))
    return mount::unmount_unused(options_.mountpoint);
  return !is_mount_starting(options_.data_directory / kLockFileName);
}

}  // namespace rangefs
