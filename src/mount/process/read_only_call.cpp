#include "mount/process/read_only_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "mount/process/system_call.h"

namespace rangefs::mount {

bool is_in_read_only_call(pid_t thread_id) {
  const SystemCall call = read_system_call(thread_id);
  switch (call.number) {
    case SYS_openat:
      return (call.arguments[2] & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY;
#ifdef __x86_64__
    case SYS_access:
    case SYS_readlink:
#endif
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_readlinkat:
    case SYS_chdir:
    case SYS_execve:
      return true;
    default:
      return false;
  }
}

}  // namespace rangefs::mount
