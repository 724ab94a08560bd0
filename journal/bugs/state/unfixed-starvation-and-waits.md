# Starvation and waits of over a lease (2.16, 2.17): not fixed

**Found by.** Earlier work, and an independent model tester of the core.

**Large ranges.** lock-fairness.md has the attempt. A yield that doubles without a bound serves a whole-file request
behind record locks of any length, but one forgotten lock then stalls every user of the file: 7.5 s in that run, and an
hour after an hour. Strict order also deadlocks programs that are correct under POSIX. Any finite bound is exceeded by
longer holds.

**Nonblocking readers.** `F_SETLK` may fail only if a conflicting lock is held, and may not wait. So a reader beside
other readers must be granted, and nothing can make room for the writer. A local disk starves it too.

**Waits.** A lease counts from the holder's last message, which can arrive just after the wait began, and only then can
the server revoke it and make that durable. Granting sooner would overlap. Ending a grace period while a live client
still reclaims would take its acknowledged locks. A stopped desktop may hold any lock in its delegated ranges, and only
it knows which.

**Split writes.** A mount gets each 1 MiB of a write as a request of its own. A prototype gave a thread's
consecutive parts the first one's start time for SET_CALL_AGE. A write of 3 MiB, with two lockers' mounts stopped 4
s apart and a lease of 5 s, took 5.1 s with it and 5.0 s without. So the second wait did not reproduce, and there is
no open case. The prototype was dropped: it cannot tell a part from the next sequential write, which would inherit
an expired bound.

**Tests.** The open cases of 2.16 and 2.17.
