/* LD_PRELOAD library: fdatasync and fsync wait while the file that STALL_PATH names exists. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int call_after_stall(long number, int descriptor) {
  while (access(getenv("STALL_PATH"), F_OK) == 0) usleep(2000);
  return syscall(number, descriptor);
}

int fdatasync(int descriptor) { return call_after_stall(SYS_fdatasync, descriptor); }
int fsync(int descriptor) { return call_after_stall(SYS_fsync, descriptor); }
