/* LD_PRELOAD library: like ntfs-3g, gives each file named "payroll" an ACL that is not listed. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t lgetxattr(const char* path, const char* name, void* value, size_t size) {
  if (strcmp(name, "system.ntfs_acl") == 0 && strcmp(basename(path), "payroll") == 0) return 0;
  return syscall(SYS_lgetxattr, path, name, value, size);
}
