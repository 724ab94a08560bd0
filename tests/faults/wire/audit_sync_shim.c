/* LD_PRELOAD library for audit.log. Its fsync fails if FAILS_AUDIT_SYNC is set. Otherwise, the
 * bytes that are written to it are also appended to the file that AUDIT_WRITES_PATH names. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_audit_log(int descriptor) {
  char link_path[64];
  char path[PATH_MAX] = {0};
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  return readlink(link_path, path, sizeof path - 1) > 0 && strcmp(basename(path), "audit.log") == 0;
}

static void record_write(int descriptor, const void* data, size_t size) {
  const char* path = getenv("AUDIT_WRITES_PATH");
  if (path == NULL || getenv("FAILS_AUDIT_SYNC") != NULL || !is_audit_log(descriptor)) return;
  const int output = open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  syscall(SYS_write, output, data, size);
  close(output);
}

ssize_t write(int descriptor, const void* data, size_t size) {
  record_write(descriptor, data, size);
  return syscall(SYS_write, descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  record_write(descriptor, data, size);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  return pwrite(descriptor, data, size, offset);
}

int fsync(int descriptor) {
  if (getenv("FAILS_AUDIT_SYNC") == NULL || !is_audit_log(descriptor)) {
    return (int)syscall(SYS_fsync, descriptor);
  }
  errno = EIO;
  return -1;
}
