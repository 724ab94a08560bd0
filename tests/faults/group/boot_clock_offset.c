// An LD_PRELOAD library that subtracts the int64 nanoseconds in $BOOT_CLOCK_OFFSET_FILE from
// CLOCK_BOOTTIME. A script raises them while the process is stopped, as in a virtual machine's
// pause.

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t kNanosecondsPerSecond = 1000000000;
static const volatile int64_t* offset_ns;

__attribute__((constructor)) static void map_offset(void) {
  const int descriptor = open(getenv("BOOT_CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC);
  offset_ns = (const int64_t*)mmap(NULL, sizeof *offset_ns, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock_id, struct timespec* tp) {
  if (clock_id != CLOCK_BOOTTIME || offset_ns == NULL) {
    return (int)syscall(SYS_clock_gettime, clock_id, tp);
  }
  int64_t offset = 0;
  do {
    offset = *offset_ns;
    syscall(SYS_clock_gettime, clock_id, tp);
  } while (offset != *offset_ns);
  const int64_t time_ns = tp->tv_sec * kNanosecondsPerSecond + tp->tv_nsec - offset;
  tp->tv_sec = time_ns / kNanosecondsPerSecond;
  tp->tv_nsec = time_ns % kNanosecondsPerSecond;
  return 0;
}
