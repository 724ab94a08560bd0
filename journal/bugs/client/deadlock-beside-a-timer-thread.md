# No deadlock report beside a timer thread (4.13)

**Found by.** Earlier work on deadlock detection.

**No fix can exist.** A thread in a timed wait or an event loop looks the same in /proc whether or not it will
unlock. A report would therefore be false for some programs, as it was for [a library
timer](deadlock-with-library-timer.md). A kernel client tells the server nothing about its processes' other threads,
and `flock` has no error for a deadlock.

**Test.** The open case `library/known_43_deadlock_with_timer_thread`.
