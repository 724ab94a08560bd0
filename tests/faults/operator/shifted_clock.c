// Adds CLOCK_SHIFT_SECONDS to the CLOCK_REALTIME of a process.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  const char* shift_seconds = getenv("CLOCK_SHIFT_SECONDS");
  if (result == 0 && clock_id == CLOCK_REALTIME && shift_seconds)
    time->tv_sec += atol(shift_seconds);
  return result;
}
