/* LD_PRELOAD library: pwrite waits while the file that STALL_PATH names exists. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  while (access(getenv("STALL_PATH"), F_OK) == 0) usleep(2000);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}
