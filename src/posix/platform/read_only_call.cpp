#include "posix/platform/read_only_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

namespace rangefs::posix {

bool is_read_only_call(const SystemCall& call) {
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

}  // namespace rangefs::posix
