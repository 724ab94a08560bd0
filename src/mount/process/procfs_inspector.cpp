#include "mount/process/procfs_inspector.h"

#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/process_status.h"
#include "base/unique_fd.h"
#include "mount/process/call_arguments.h"
#include "mount/process/system_call.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {

namespace {

bool is_thread_of(pid_t process_id, pid_t thread_id) {
  return thread_id > 0 && (tgkill(process_id, thread_id, 0) == 0 || errno == EPERM);
}

class PidfdWatch final : public ProcessWatch {
 public:
  PidfdWatch(pid_t process_id, UniqueFd pidfd)
      : process_id_(process_id), pidfd_(std::move(pidfd)) {}

  [[nodiscard]] bool has_exited() const override {
    pollfd entry{pidfd_.get(), POLLIN, 0};
    return poll(&entry, 1, 0) > 0;
  }
  [[nodiscard]] bool has_thread(pid_t thread_id) const override {
    return is_thread_of(process_id_, thread_id);
  }

 private:
  pid_t process_id_;
  UniqueFd pidfd_;
};

}  // namespace

pid_t ProcfsInspector::get_process_id(pid_t thread_id, bool is_exact) {
  const auto status =
      is_exact ? read_process_status(thread_id) : get_recent_process_status(thread_id);
  return status ? status->process_id : thread_id;
}

bool ProcfsInspector::is_own_thread(pid_t thread_id) { return is_thread_of(getpid(), thread_id); }

bool ProcfsInspector::has_thread_exited(pid_t thread_id) {
  return sched_getscheduler(thread_id) < 0;
}

std::unique_ptr<ProcessWatch> ProcfsInspector::watch_process(pid_t process_id) {
  UniqueFd pidfd{static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))};
  return pidfd ? std::make_unique<PidfdWatch>(process_id, std::move(pidfd)) : nullptr;
}

TimePoint ProcfsInspector::read_start_time(pid_t thread_id) {
  return mount::read_start_time(thread_id);
}

SystemCall ProcfsInspector::read_system_call(pid_t thread_id) {
  return mount::read_system_call(thread_id);
}

bool ProcfsInspector::is_requesting_posix_lock(pid_t thread_id) {
  return mount::is_requesting_posix_lock(thread_id);
}

std::set<ino_t> ProcfsInspector::find_used_files(pid_t thread_id,
                                                 const std::set<ino_t>& inode_numbers) {
  return mount::find_used_files(thread_id, inode_numbers);
}

}  // namespace rangefs::mount
