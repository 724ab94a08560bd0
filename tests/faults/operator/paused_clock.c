// An LD_PRELOAD library that pauses its process like a virtual machine whose CLOCK_BOOTTIME stops.

#include <signal.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Atomic time_t pause_time;
static _Atomic time_t paused_seconds;

int clock_gettime(clockid_t clock_id, struct timespec* tp) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, tp);
  if (clock_id == CLOCK_BOOTTIME) {
    const time_t stopped_time = pause_time;
    tp->tv_sec = stopped_time != 0 ? stopped_time : tp->tv_sec - paused_seconds;
    if (stopped_time != 0) tp->tv_nsec = 0;
  }
  return result;
}

/// Returns after SIGCONT.
void pause_machine(void) {
  struct timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  pause_time = now.tv_sec + 1;
  raise(SIGSTOP);
  syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &now);
  paused_seconds = now.tv_sec - pause_time;
  pause_time = 0;
}
