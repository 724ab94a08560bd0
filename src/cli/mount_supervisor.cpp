#include "cli/mount_supervisor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>
#include <cstring>
#include <fstream>

#include "base/time.h"
#include "cli/spawn_process.h"
#include "mount/mountpoint.h"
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

/// Returns no descriptor while a mount process holds the lock.
UniqueFd try_lock_file(const fs::path& path) {
  UniqueFd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file && flock(file.get(), LOCK_EX | LOCK_NB) != 0) file.reset();
  return file;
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

tl::expected<std::unique_ptr<MountSupervisor>, std::string> MountSupervisor::start(
    MountSupervisorOptions options) {
  const fs::path lock_path = options.data_directory / kLockFileName;
  if (const auto path = mount::resolve_mountpoint(options.mountpoint); !path) {
    return tl::make_unexpected(
        fmt::format("mount={}: {}", options.mountpoint.native(), path.error()));
  }
  if (!try_lock_file(lock_path)) {
    const std::string description = read_from_offset(lock_path, 0);
    const std::string running_mountpoint = description.substr(description.find(' ') + 1);
    if (!description.empty() && options.mountpoint / "" != fs::path(running_mountpoint) / "") {
      return tl::make_unexpected(
          fmt::format("mount={}: this data directory is still mounted at {}; unmount that first",
                      options.mountpoint.native(), running_mountpoint));
    }
    spdlog::info("{} is still mounted", options.mountpoint.native());
  }
  if (const auto written =
          write_key_file(options.data_directory / kKeyFileName, options.mount_secret);
      !written) {
    return tl::make_unexpected(written.error());
  }
  std::unique_ptr<MountSupervisor> supervisor(new MountSupervisor(std::move(options)));
  supervisor->thread_ = std::jthread(
      [self = supervisor.get()](const std::stop_token& token) { self->run_supervisor(token); });
  return supervisor;
}

void MountSupervisor::run_supervisor(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stop_signal;
  std::unique_lock lock(mutex);
  Duration restart_delay = kPollInterval;
  TimePoint start_time;
  while (!stop_token.stop_requested()) {
    if (int status = 0; child_pid_ > 0 && waitpid(child_pid_, &status, WNOHANG) != 0) {
      child_pid_ = -1;
      report_mount_exit(status);
    }
    const Duration elapsed = BootClock::now() - start_time;
    if (child_pid_ < 0 && elapsed >= restart_delay) {
      // A running mount's lock file is gone if the data directory has been emptied or replaced.
      if (const UniqueFd lock_file = try_lock_file(options_.data_directory / kLockFileName);
          lock_file && !mount::has_running_mount(options_.mountpoint)) {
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
  const fs::path& mountpoint = options_.mountpoint;
  std::error_code error;
  const fs::path log_file = options_.data_directory / kLogFileName;
  log_offset_ = fs::exists(log_file, error) ? fs::file_size(log_file, error) : 0;
  const auto pid =
      spawn_process("/proc/self/exe",
                    {"rangefs", "mount", options_.server_address, mountpoint,
                     fmt::format("--options=all_groups,{}mount_key={}",
                                 options_.allows_shared_mappings ? "shared_mappings," : "",
                                 (options_.data_directory / kKeyFileName).native())},
                    log_file, lock_file);
  if (!pid) {
    spdlog::error("{}", pid.error().message);
    return;
  }
  child_pid_ = *pid;
  std::ofstream(options_.data_directory / kLockFileName)
      << child_pid_ << ' ' << mountpoint.native() << '\n';
  spdlog::info("mounting {} with process {}", mountpoint.native(), child_pid_);
}

void MountSupervisor::report_mount_exit(int wait_status) const {
  constexpr size_t kMaxQuotedSize = 500;
  const std::string log = read_from_offset(options_.data_directory / kLogFileName, log_offset_);
  spdlog::error("the mount process of {} ended with {} {} and will be restarted; its log ends: {}",
                options_.mountpoint.native(), WIFEXITED(wait_status) ? "exit code" : "signal",
                WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : WTERMSIG(wait_status),
                log.substr(log.size() - std::min(log.size(), kMaxQuotedSize)));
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
  if (umount2(options_.mountpoint.c_str(), 0) == 0) return true;
  if (errno != EPERM) return false;
  const auto pid = spawn_process("fusermount3", {"fusermount3", "-u", options_.mountpoint},
                                 options_.data_directory / kLogFileName, -1);
  int status = -1;
  return pid && waitpid(*pid, &status, 0) == *pid && status == 0;
}

}  // namespace rangefs
