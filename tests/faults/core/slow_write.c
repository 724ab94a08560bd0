/* LD_PRELOAD library: each pwrite takes as long as on a device that writes 50 MB/s. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <sys/syscall.h>
#include <unistd.h>

enum { kBytesPerMicrosecond = 50 };

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  usleep(size / kBytesPerMicrosecond);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}
