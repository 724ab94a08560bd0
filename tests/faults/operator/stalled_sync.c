/* Delays fdatasync while the file that STALL_FILE names exists. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}
