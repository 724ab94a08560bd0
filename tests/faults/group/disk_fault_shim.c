// LD_PRELOAD shim. While the file $DISK_FAULT_FILE exists, it applies a fault to the calls that
// need the device, for files below $DISK_FAULT_DIRECTORY. Its content is "stall [NAME_PREFIX]" or
// "MILLISECONDS [NAME_PREFIX]". With "unreadable [NAME_PREFIX]", every read fails.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include "../mapped_file.h"

// Returns whether the file is unreadable.
static int apply_fault(int descriptor, int needs_device) {
  const char* directory = getenv("DISK_FAULT_DIRECTORY");
  for (FILE* file; (file = fopen(getenv("DISK_FAULT_FILE"), "re")) != NULL; usleep(20000)) {
    char kind[32] = "", prefix[32] = "", link[64], path[4096] = "", expected[4096];
    const int field_count = fscanf(file, "%31s %31s", kind, prefix);
    fclose(file);
    snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
    snprintf(expected, sizeof(expected), "%s/%s", directory, prefix);
    if (field_count < 1 || readlink(link, path, sizeof(path) - 1) < 0 ||
        strncmp(path, expected, strlen(expected)) != 0) {
      return 0;
    }
    if (strcmp(kind, "unreadable") == 0) return 1;
    if (!needs_device) return 0;
    if (strcmp(kind, "stall") != 0) {
      usleep(atoi(kind) * 1000);
      return 0;
    }
  }
  return 0;
}

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

int fsync(int descriptor) {
  apply_fault(descriptor, 1);
  return CALL_NEXT(fsync, descriptor);
}

int fdatasync(int descriptor) {
  apply_fault(descriptor, 1);
  return CALL_NEXT(fdatasync, descriptor);
}

int msync(void* address, size_t length, int flags) {
  uint64_t offset = 0;
  const int descriptor = open_mapped_file(address, &offset);
  if (descriptor >= 0) {
    apply_fault(descriptor, 1);
    close(descriptor);
  }
  return CALL_NEXT(msync, address, length, flags);
}

int sync_file_range(int descriptor, off64_t offset, off64_t length, unsigned flags) {
  apply_fault(descriptor, 1);
  return CALL_NEXT(sync_file_range, descriptor, offset, length, flags);
}

// A read that the page cache can answer does not need the device.
ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  const int needs_device =
      (flags & RWF_NOWAIT) == 0 && access(getenv("DISK_FAULT_FILE"), F_OK) == 0 &&
      CALL_NEXT(preadv2, descriptor, vectors, count, offset, flags | RWF_NOWAIT) < 0;
  if (apply_fault(descriptor, needs_device)) {
    errno = EIO;
    return -1;
  }
  return CALL_NEXT(preadv2, descriptor, vectors, count, offset, flags);
}
