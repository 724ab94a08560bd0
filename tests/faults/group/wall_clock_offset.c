// An LD_PRELOAD library that adds the int64 seconds in $WALL_CLOCK_OFFSET_FILE to the wall clock.

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset_seconds;

__attribute__((constructor)) static void map_offset(void) {
  const int descriptor = open(getenv("WALL_CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC);
  offset_seconds =
      (const int64_t*)mmap(NULL, sizeof *offset_seconds, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock_id, struct timespec* tp) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, tp);
  if (offset_seconds != NULL && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) {
    tp->tv_sec += *offset_seconds;
  }
  return result;
}
