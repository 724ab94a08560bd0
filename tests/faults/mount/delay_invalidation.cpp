// A preloaded library that delays each drop of a file's cached pages by a mount.

#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

extern "C" ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  constexpr useconds_t kDelayMicroseconds = 700'000;
  if (part_count == 2 && parts[1].iov_len == sizeof(fuse_notify_inval_inode_out) &&
      static_cast<const fuse_out_header*>(parts[0].iov_base)->error == FUSE_NOTIFY_INVAL_INODE &&
      static_cast<const fuse_notify_inval_inode_out*>(parts[1].iov_base)->off == 0) {
    usleep(kDelayMicroseconds);
  }
  return syscall(SYS_writev, descriptor, parts, part_count);
}
