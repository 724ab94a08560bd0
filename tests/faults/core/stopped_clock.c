// An LD_PRELOAD library that sets the clocks of its process back, like those of a virtual machine
// that has been paused. The file STOPPED_CLOCK_PATH has two int64_t: the nanoseconds that
// CLOCK_BOOTTIME and the wall clock have not counted.

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* lags;

__attribute__((constructor)) static void map_lags(void) {
  const int descriptor = open(getenv("STOPPED_CLOCK_PATH"), O_RDONLY | O_CLOEXEC);
  lags = (const int64_t*)mmap(NULL, 2 * sizeof *lags, PROT_READ, MAP_SHARED, descriptor, 0);
}

int clock_gettime(clockid_t clock_id, struct timespec* tp) {
  const int is_wall_clock = clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE;
  if (lags == NULL || (!is_wall_clock && clock_id != CLOCK_BOOTTIME)) {
    return (int)syscall(SYS_clock_gettime, clock_id, tp);
  }
  int64_t lag = 0;
  do {  // The process may be paused between the two readings.
    lag = lags[is_wall_clock];
    syscall(SYS_clock_gettime, clock_id, tp);
  } while (lag != lags[is_wall_clock]);
  const int64_t time = tp->tv_sec * 1000000000 + tp->tv_nsec - lag;
  *tp = (struct timespec){time / 1000000000, time % 1000000000};
  return 0;
}
