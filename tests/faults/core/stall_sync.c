/* LD_PRELOAD library: syncs wait while the file that STALL_PATH names exists. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static long call_after_stall(long number, long first, long second, long third) {
  while (access(getenv("STALL_PATH"), F_OK) == 0) usleep(2000);
  return syscall(number, first, second, third);
}

int fdatasync(int descriptor) { return call_after_stall(SYS_fdatasync, descriptor, 0, 0); }
int fsync(int descriptor) { return call_after_stall(SYS_fsync, descriptor, 0, 0); }
int msync(void* address, size_t length, int flags) {
  return call_after_stall(SYS_msync, (long)address, length, flags);
}
