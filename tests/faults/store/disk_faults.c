// An LD_PRELOAD layer below the data directory.
// DISK_FAULT_RULES names a shared file of rules that make calls fail or wait; see DiskFaults in
// store_harness.py. DISK_UNDO_LOG and DISK_UNDO_PREFIX record the bytes that each write replaces,
// and each sync, so that a script can undo unsynced writes after a kill.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "../mapped_file.h"

enum {
  READ = 1,
  WRITE = 2,
  SYNC = 4,
  WRITEBACK = 8,
  ALLOCATE = 16,
  OPEN = 32,
  DEVICE_READ = 64,
  SEEK = 128,
  RANGE_SYNC = 256,
  RULE_COUNT = 8
};

struct rule {
  uint32_t calls, error_number;
  int64_t count;
  uint64_t start_offset, end_offset;
  uint32_t delay_ms, per_million;
  uint64_t hit_count;
  char path_suffix[64];
};

static volatile struct rule* rules;
static int undo_log = -1;
static const char* undo_prefix;
static uint64_t undo_size;
static pthread_mutex_t undo_mutex = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void initialize(void) {
  const char* path = getenv("DISK_FAULT_RULES");
  if (path) {
    int descriptor = syscall(SYS_openat, AT_FDCWD, path, O_RDWR);
    rules =
        (volatile struct rule*)mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    close(descriptor);
  }
  undo_prefix = getenv("DISK_UNDO_PREFIX");
  if ((path = getenv("DISK_UNDO_LOG")))
    undo_log = syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (undo_log >= 0) undo_size = lseek(undo_log, 0, SEEK_END);
}

static void get_path(int descriptor, char* path) {
  char link[40];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, path, 511);
  path[length < 0 ? 0 : length] = 0;
}

// Returns 1 and sets errno if the call must fail.
static int apply_rules(uint32_t call, const char* path, uint64_t offset, uint64_t length,
                       int may_wait) {
  for (int index = 0; rules && index < RULE_COUNT; ++index) {
    volatile struct rule* rule = &rules[index];
    if (!(rule->calls & call) || offset >= rule->end_offset ||
        offset + length <= rule->start_offset)
      continue;
    size_t path_length = strlen(path), suffix_length = strlen((char*)rule->path_suffix);
    if (path_length < suffix_length ||
        strcmp(path + path_length - suffix_length, (char*)rule->path_suffix) != 0)
      continue;
    if (rule->count == 0 || (uint32_t)(random() % 1000000) >= rule->per_million) continue;
    if (!may_wait) return errno = EAGAIN, 1;
    if (rule->count > 0) __sync_fetch_and_sub(&rule->count, 1);
    __sync_fetch_and_add(&rule->hit_count, 1);
    for (uint32_t elapsed = 0; elapsed < rule->delay_ms && rule->calls; ++elapsed) usleep(1000);
    if (rule->error_number) return errno = rule->error_number, 1;
  }
  return 0;
}

static int is_recorded(const char* path) {
  return undo_log >= 0 && !strncmp(path, undo_prefix, strlen(undo_prefix)) &&
         !strstr(path, "audit") && !strstr(path, "/reserve");
}

enum { OLD_BYTES_RECORD = 1, FILE_SYNC_RECORD, FILE_SYSTEM_SYNC_RECORD, RANGE_SYNC_RECORD };

// Hold undo_mutex. A record is: kind, inode, offset, file size, length, bytes. The offset of a sync
// is the size of the undo log at its start. The bytes of a range sync are its offset and length.
static void append_record(uint64_t kind, int descriptor, uint64_t offset, void* bytes,
                          uint64_t length) {
  struct stat status;
  fstat(descriptor, &status);
  uint64_t header[5] = {kind, status.st_ino, offset, (uint64_t)status.st_size, length};
  struct iovec parts[2] = {{header, sizeof header}, {bytes, length}};
  if (writev(undo_log, parts, 2) != (ssize_t)(sizeof header + length)) abort();
  undo_size += sizeof header + length;
}

static void record_old_bytes(int descriptor, uint64_t offset, uint64_t length) {
  void* bytes = aligned_alloc(4096, (length + 4096) / 4096 * 4096);
  memset(bytes, 0, length);
  syscall(SYS_pread64, descriptor, bytes, length, offset);
  append_record(OLD_BYTES_RECORD, descriptor, offset, bytes, length);
  free(bytes);
}

// Whether a read needs the device: it is direct, or a page is not in the page cache.
static int needs_device(int descriptor, uint64_t offset, uint64_t length) {
  uint64_t range[2] = {offset, length}, page_counts[5] = {0};
  if (fcntl(descriptor, F_GETFL) & O_DIRECT) return 1;
  return syscall(451 /* cachestat */, descriptor, range, page_counts, 0) != 0 ||
         page_counts[0] * 4096 < length;
}

// A read-ahead that fails leaves no page, and reports nothing.
int posix_fadvise(int descriptor, off_t offset, off_t length, int advice) {
  char path[512];
  get_path(descriptor, path);
  if (advice == POSIX_FADV_WILLNEED && apply_rules(DEVICE_READ, path, offset, length, 1)) return 0;
  return syscall(SYS_fadvise64, descriptor, offset, length, advice) == 0 ? 0 : errno;
}

ssize_t preadv2(int descriptor, const struct iovec* parts, int count, off_t offset, int flags) {
  char path[512];
  get_path(descriptor, path);
  if (apply_rules(READ, path, offset, parts[0].iov_len, !(flags & RWF_NOWAIT))) return -1;
  if (needs_device(descriptor, offset, parts[0].iov_len) &&
      apply_rules(DEVICE_READ, path, offset, parts[0].iov_len, !(flags & RWF_NOWAIT))) {
    return -1;
  }
  return syscall(SYS_preadv2, descriptor, parts, count, offset, 0, flags);
}
ssize_t preadv64v2(int, const struct iovec*, int, off64_t, int) __attribute__((alias("preadv2")));

ssize_t pwrite(int descriptor, const void* bytes, size_t length, off_t offset) {
  char path[512];
  get_path(descriptor, path);
  if (apply_rules(WRITE, path, offset, length, 1)) return -1;
  if (!is_recorded(path)) return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
  pthread_mutex_lock(&undo_mutex);
  record_old_bytes(descriptor, offset, length);
  ssize_t result = syscall(SYS_pwrite64, descriptor, bytes, length, offset);
  pthread_mutex_unlock(&undo_mutex);
  return result;
}
ssize_t pwrite64(int, const void*, size_t, off64_t) __attribute__((alias("pwrite")));

int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  char path[512];
  get_path(descriptor, path);
  if (apply_rules(ALLOCATE, path, offset, length, 1)) return -1;
  if (!is_recorded(path) || !(mode & FALLOC_FL_PUNCH_HOLE))
    return syscall(SYS_fallocate, descriptor, mode, offset, length);
  pthread_mutex_lock(&undo_mutex);
  record_old_bytes(descriptor, offset, length);
  int result = syscall(SYS_fallocate, descriptor, mode, offset, length);
  pthread_mutex_unlock(&undo_mutex);
  return result;
}
int fallocate64(int, int, off64_t, off64_t) __attribute__((alias("fallocate")));

static uint64_t get_undo_size(void) {
  pthread_mutex_lock(&undo_mutex);
  uint64_t size = undo_size;
  pthread_mutex_unlock(&undo_mutex);
  return size;
}

static int sync_descriptor(long number, int descriptor) {
  char path[512];
  get_path(descriptor, path);
  uint64_t synced_size = get_undo_size();
  if (apply_rules(SYNC, path, 0, INT64_MAX, 1)) return -1;
  int result = syscall(number, descriptor);
  if (result == 0 && is_recorded(path)) {
    pthread_mutex_lock(&undo_mutex);
    append_record(number == SYS_syncfs ? FILE_SYSTEM_SYNC_RECORD : FILE_SYNC_RECORD, descriptor,
                  synced_size, NULL, 0);
    pthread_mutex_unlock(&undo_mutex);
  }
  return result;
}
int fdatasync(int descriptor) { return sync_descriptor(SYS_fdatasync, descriptor); }
int syncfs(int descriptor) { return sync_descriptor(SYS_syncfs, descriptor); }
int fsync(int descriptor) { return sync_descriptor(SYS_fsync, descriptor); }

int msync(void* address, size_t length, int flags) {
  uint64_t range[2] = {0, length};
  int descriptor = open_mapped_file(address, &range[0]);
  if (descriptor < 0) return syscall(SYS_msync, address, length, flags);
  char path[512];
  get_path(descriptor, path);
  uint64_t synced_size = get_undo_size();
  int result = apply_rules(SYNC | RANGE_SYNC, path, range[0], length, 1)
                   ? -1
                   : syscall(SYS_msync, address, length, flags);
  if (result == 0 && (flags & MS_SYNC) && is_recorded(path)) {
    pthread_mutex_lock(&undo_mutex);
    append_record(RANGE_SYNC_RECORD, descriptor, synced_size, range, sizeof range);
    pthread_mutex_unlock(&undo_mutex);
  }
  close(descriptor);
  return result;
}

off_t lseek(int descriptor, off_t offset, int whence) {
  char path[512];
  get_path(descriptor, path);
  if (whence == SEEK_DATA && apply_rules(SEEK, path, 0, INT64_MAX, 1)) return -1;
  return syscall(SYS_lseek, descriptor, offset, whence);
}

int sync_file_range(int descriptor, off64_t offset, off64_t length, unsigned flags) {
  char path[512];
  get_path(descriptor, path);
  if (apply_rules(WRITEBACK, path, offset, length, 1)) return -1;
  return syscall(SYS_sync_file_range, descriptor, offset, length, flags);
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = va_arg(arguments, int);
  va_end(arguments);
  if (apply_rules(OPEN, path, 0, INT64_MAX, 1)) return -1;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open64(const char*, int, ...) __attribute__((alias("open")));
