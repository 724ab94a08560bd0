#include "mount/fuse/exit_watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <span>

#include "base/unique_fd.h"

namespace rangefs::mount {
namespace {

/// FUSE_NOTIFY_RESEND of Linux 6.9: queues the unanswered requests again.
constexpr int32_t kNotifyResend = 7;
/// The kernel refuses a read that could not take the largest write request.
constexpr size_t kRequestBufferSize = size_t{32} << 20;
constexpr int kResendIntervalMilliseconds = 50;

/// Without FUSE_NOTIFY_RESEND or an abort, only the last close of /dev/fuse ends the requests that
/// the parent has read. The watchdog then fails the unread ones for this many intervals, and exits.
constexpr int kMaxFailedResendCount = 20;

/// Fails for a request that takes no reply.
bool write_header(int fuse_descriptor, uint64_t request_id, int32_t code) {
  const fuse_out_header header{.len = sizeof header, .error = code, .unique = request_id};
  return write(fuse_descriptor, &header, sizeof header) >= 0;
}

/// Fails all requests through `abort_path` in the FUSE control file system, if that is accessible.
void abort_connection(int fuse_descriptor, const char* abort_path) {
  UniqueFd directory{open("/sys/fs/fuse/connections", O_PATH)};
  UniqueFd file{openat(directory.get(), abort_path, O_WRONLY)};
  if (!file) {
    const UniqueFd context{fsopen("fusectl", 0)};
    fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
    directory.reset(fsmount(context.get(), 0, 0));
    file.reset(openat(directory.get(), abort_path, O_WRONLY));
  }
  // Once the connection has ended, its number can be another's.
  if (pollfd connection{fuse_descriptor, 0, 0}; file && poll(&connection, 1, 0) == 0) {
    [[maybe_unused]] const ssize_t size = write(file.get(), "1", 1);
  }
}

/// Runs in the child of a threaded process, so it makes only system calls.
[[noreturn]] void run_watchdog(int fuse_descriptor, int parent_descriptor, pid_t parent_id,
                               const char* abort_path, std::span<char> buffer) {
  const auto [low, high] = std::minmax(fuse_descriptor, parent_descriptor);
  if (low > 0) close_range(0, low - 1, 0);
  close_range(low + 1, high - 1, 0);
  close_range(high + 1, ~0U, 0);
  setsid();  // A signal for the parent's process group must not end it.
  prctl(PR_SET_NAME, "rangefs-watch");
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  siginfo_t received{};
  while (getppid() == parent_id && received.si_pid != parent_id) sigwaitinfo(&signals, &received);

  // The parent's descriptor becomes readable when its last thread has exited.
  pollfd parent{parent_descriptor, POLLIN, 0};
  for (int failure_count = 0; failure_count < kMaxFailedResendCount &&
                              poll(&parent, 1, kResendIntervalMilliseconds) <= 0;) {
    if (!write_header(fuse_descriptor, 0, kNotifyResend)) {
      ++failure_count;
      abort_connection(fuse_descriptor, abort_path);
    }
    while (read(fuse_descriptor, buffer.data(), buffer.size()) > 0) {
      write_header(fuse_descriptor, reinterpret_cast<fuse_in_header*>(buffer.data())->unique,
                   -ENOTCONN);
    }
  }
  _exit(0);
}

}  // namespace

ExitWatchdog::ExitWatchdog(int fuse_descriptor, dev_t device) {
  const std::string abort_path = fmt::format("{}/abort", minor(device));
  const pid_t parent_id = getpid();
  const UniqueFd parent(static_cast<int>(syscall(SYS_pidfd_open, parent_id, 0)));
  const auto buffer = std::make_unique_for_overwrite<char[]>(kRequestBufferSize);
  if (parent) process_id_ = fork();
  if (process_id_ == 0) {
    run_watchdog(fuse_descriptor, parent.get(), parent_id, abort_path.c_str(),
                 {buffer.get(), kRequestBufferSize});
  }
  if (process_id_ < 0) spdlog::warn("cannot start the exit watchdog: {}", std::strerror(errno));
}

ExitWatchdog::~ExitWatchdog() {
  if (process_id_ < 0) return;
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace rangefs::mount
