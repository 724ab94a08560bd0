// An LD_PRELOAD layer that limits the device of blocks/0 to $POOL_MIB_PER_SECOND. Only dirty pages
// cost time, whichever call writes them back.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../mapped_file.h"

enum { PAGE_BYTES = 4096, PAGE_COUNT = 1 << 21, BATCH_PAGE_COUNT = 64 };

static volatile char is_dirty[PAGE_COUNT];
static pthread_mutex_t device_mutex = PTHREAD_MUTEX_INITIALIZER;

static int is_pool_file(int descriptor) {
  char link[40], path[512] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/blocks/0");
}

static void wait_for_device(uint64_t page_count) {
  if (page_count == 0) return;
  pthread_mutex_lock(&device_mutex);
  usleep(page_count * 1000000 / 256 / strtoul(getenv("POOL_MIB_PER_SECOND"), NULL, 10));
  pthread_mutex_unlock(&device_mutex);
}

static void write_back_pages(int descriptor, uint64_t offset, uint64_t length) {
  if (!is_pool_file(descriptor)) return;
  const uint64_t end_offset = length ? offset + length : (uint64_t)lseek(descriptor, 0, SEEK_END);
  uint64_t page_count = 0;
  for (uint64_t index = offset / PAGE_BYTES; index * PAGE_BYTES < end_offset; ++index) {
    page_count += __atomic_exchange_n(&is_dirty[index], 0, __ATOMIC_RELAXED);
    if (page_count < BATCH_PAGE_COUNT) continue;
    wait_for_device(page_count);
    page_count = 0;
  }
  wait_for_device(page_count);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t length, off_t offset) {
  if (is_pool_file(descriptor))
    memset((char*)is_dirty + offset / PAGE_BYTES, 1, length / PAGE_BYTES);
  return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
ssize_t pwrite64(int, const void*, size_t, off64_t) __attribute__((alias("pwrite")));

int sync_file_range(int descriptor, off64_t offset, off64_t length, unsigned flags) {
  if (flags & SYNC_FILE_RANGE_WRITE) write_back_pages(descriptor, offset, length);
  return syscall(SYS_sync_file_range, descriptor, offset, length, flags);
}

int fdatasync(int descriptor) {
  write_back_pages(descriptor, 0, 0);
  return syscall(SYS_fdatasync, descriptor);
}

int msync(void* address, size_t length, int flags) {
  uint64_t offset = 0;
  const int descriptor = open_mapped_file(address, &offset);
  if (descriptor >= 0) {
    write_back_pages(descriptor, offset, length);
    close(descriptor);
  }
  return syscall(SYS_msync, address, length, flags);
}
