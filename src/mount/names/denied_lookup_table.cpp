#include "mount/names/denied_lookup_table.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

namespace rangefs::mount {

bool DeniedLookupTable::needs_attributes(const SystemCall& call) {
  switch (call.number) {
    case SYS_openat:
      return (call.arguments[2] & (O_ACCMODE | O_CREAT | O_TRUNC | O_PATH)) == O_RDONLY;
    case SYS_statx:
      return (call.arguments[2] & AT_STATX_DONT_SYNC) == 0 &&
             (call.arguments[3] & STATX_BASIC_STATS) != 0;
#ifdef __x86_64__
    case SYS_access:
#endif
    case SYS_newfstatat:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_chdir:
      return true;
    default:
      return false;
  }
}

void DeniedLookupTable::add_denial(pid_t thread_id, fuse_ino_t directory, const SystemCall& call) {
  const std::lock_guard lock(mutex_);
  denial_by_thread_id_[thread_id] = {directory, call};
}

bool DeniedLookupTable::take_denial(pid_t thread_id, fuse_ino_t directory) {
  std::unique_lock lock(mutex_);
  const auto entry = denial_by_thread_id_.extract(thread_id);
  lock.unlock();
  if (!entry || entry.mapped().directory != directory) return false;
  const SystemCall call = read_system_call(thread_id);
  return call == entry.mapped().call || call.number == SystemCall::kUnknown;
}

bool DeniedLookupTable::has_denial(fuse_ino_t directory) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(denial_by_thread_id_,
                 [](const auto& entry) { return sched_getscheduler(entry.first) < 0; });
  return std::ranges::any_of(
      denial_by_thread_id_, [&](const auto& entry) { return entry.second.directory == directory; });
}

}  // namespace rangefs::mount
