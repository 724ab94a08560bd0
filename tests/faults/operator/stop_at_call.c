// With LD_PRELOAD, stops the process at its first fsync if STOP_AT_FSYNC is set, or when it lists
// the extended attributes of the path STOP_AT_PATH.
// With STOP_AT_READ, it stops at its first read of 1 MiB after it has sent 2 MiB.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <limits.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

int fsync(int descriptor) {
  static int call_count;
  if (getenv("STOP_AT_FSYNC") != NULL && call_count++ == 0) raise(SIGSTOP);
  return syscall(SYS_fsync, descriptor);
}

static _Atomic ssize_t sent_size;

static ssize_t count_sent_bytes(ssize_t size) {
  if (size > 0) sent_size += size;
  return size;
}

ssize_t send(int descriptor, const void* buffer, size_t size, int flags) {
  return count_sent_bytes(sendto(descriptor, buffer, size, flags, NULL, 0));
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  return count_sent_bytes(syscall(SYS_sendmsg, descriptor, message, flags));
}

ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  static _Atomic int call_count;
  if (getenv("STOP_AT_READ") != NULL && vectors->iov_len == 1 << 20 && sent_size >= 2 << 20 &&
      call_count++ == 0)
    raise(SIGSTOP);
  return syscall(SYS_preadv2, descriptor, vectors, count, offset, 0, flags);
}

ssize_t llistxattr(const char* path, char* list, size_t size) {
  const char* stop_path = getenv("STOP_AT_PATH");
  char real_path[PATH_MAX];
  if (stop_path != NULL && realpath(path, real_path) != NULL && strcmp(real_path, stop_path) == 0)
    raise(SIGSTOP);
  return syscall(SYS_llistxattr, path, list, size);
}
