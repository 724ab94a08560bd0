/* Delays fdatasync and msync while the file that STALL_FILE names exists. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_stall_end(void) {
  while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
}

int msync(void* address, size_t length, int flags) {
  wait_for_stall_end();
  return syscall(SYS_msync, address, length, flags);
}

int fdatasync(int descriptor) {
  wait_for_stall_end();
  return syscall(SYS_fdatasync, descriptor);
}
