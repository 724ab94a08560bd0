# One thread for the mount

**Problem.** The mount set the close's p99, and took 43 us of CPU time for a request. Its loop started each call, the
library's thread received the reply, and the two contended for the client's mutex.

Two machines appear below. "Quiet" is a 32-core AMD EPYC virtual machine that ran nothing else. "Busy" is a 32-core Xeon
virtual machine with a load of 30 to 140, where only CPU times and fivefold differences count. The mount and its callers
share four cores.

## The roofline

On the quiet machine the null file system takes 7.8 us for a request with 64 callers, and 22 us with one caller, for whom it
sleeps each time. Most of both is waking a thread on an idle core. The storm offers 25,500 requests a second, and 66,000 with
scans. So one thread that also wakes every caller has 15 us a request, and no slack.

## Design

`EventLoop` moves the client's sockets into the epoll set of the thread that reads `/dev/fuse`. That thread runs every
callback. The library's thread keeps the timers and reads the socket when one is due, so a loop that is blocked in `/proc`
does not cost the lease.

| Way to use more cores | Verdict |
|---|---|
| Several readers of `/dev/fuse` | Not built: they lose the order of RELEASE and later locks, and share the client's mutex. |
| A client for each share of the files | Not built: a lock in one file guards writes to another, so every unlock would cross threads. |
| One thread for all that is ordered, and helpers for the replies | Chosen. Writing a reply is the largest single cost, and needs no order. |

With 64 callers, in us for each operation, elapsed / the daemon's CPU time:

| | Lock + unlock | `stat` | Open, lock, close |
|---|---|---|---|
| Quiet, null file system, one run | 16.3 / 15.5 | 14.7 / 14.4 | 38.5 / 37.9 |
| Quiet, one thread (`cc1b843`), one run | 10.2 / 21.3 | 9.0 / 14.2 | 33.9 / 58.9 |
| The same without helpers and polling | 15.0 / 14.5 | 10.9 / 10.2 | 55.7 / 53.7 |
| Busy, just before the change, one run | 6.3 / 12.9 | 10.4 / 15.5 | 54.4 / 68.1 |
| Busy, just after it, one run | 7.7 / 11.5 | 8.5 / 10.3 | 44.8 / 40.6 |
| Busy, null file system, two runs, CPU time | 5.8, 7.7 | 6.0, 8.4 | 14.8, 17.1 |
| Busy, 0.2.0, two runs, CPU time | 14.1, 13.0 | 16.5, 14.5 | 73.8, 56.6 |
| Busy, all changes, two runs, CPU time | 14.3, 12.8 | 12.1, 12.3 | 48.8, 42.2 |

The target was twice the null file system's CPU time. The quiet machine gives 1.0 to 1.6 times. The busy one, whose
wakeups are cheaper, gives 1.5 to 3 times. The last row also has the handlers' fewer requests.

## Scheduling

Commit `e4e4d74` has the switches and `scripts/experiment-mount`: all 60 batch jobs with their 2,500 handoffs, beside a tenth
of the desktops, with the data in memory. Quiet machine, the mount's handoff p99 in ms. The library's was 0.7 to 1.6.

| Variant | Close, three runs | With scans, two runs |
|---|---|---|
| Polling with a yield | 4.1, 2.4, 2.7 | 14.7, 6.5 |
| No polling | 3.7, 3.6, 2.6 | 22.9, 7.8 |
| No polling, nice -10 | 4.9, 3.1, 3.3 | 17.0, 7.8 |
| The same with the heap on huge pages | 4.0, 4.9, 2.7 | 8.4, 8.1 |
| No polling, nice -10, no helpers | 10.5, 5.0, 4.4 | 48.9, 10.3 |
| No polling, `SCHED_FIFO` | 4.3, 2.6, 2.3 | 18.5, 10.0 |
| Polling without a yield, nice -10 | 4.0, 3.0, 2.5 | 8.1, 5.4 |

- Only the helpers clearly matter, so one thread alone is not enough. Without polling the loop was still busy for 68 to 81%
  of the storm, because it wrote the first four replies of each iteration itself. Now an iteration with three replies
  sends all replies of the next millisecond to the helpers, which poll for 50 us. That step was not timed on a quiet machine.
- I expected page faults and TLB misses to explain the flat profile. Huge pages cut the faults from 3,600 to 120 a second and
  saved no measurable CPU time. Not adopted.
- Priority matters only when the cores are full. Beside 16 busy processes, on the busy machine, `stat` by 64 callers took 130 us
  at nice 0 and 28 us at nice -10, and open, lock and close took 595 and 131 us. With the earlier policy of yielding, they took
  267 and 791 us. Batch jobs do compute, so the mount raises its priority.
- I removed the yield after the last row, and put it back on reasoning alone: at a raised priority, a thread that only polls keeps
  a woken caller off its core. The busy machine could not tell the two apart. `PollPolicy` instead stops polling for up to 1 s
  when yields keep being slow.

## /proc

The library read each caller's status ten times a second, for the name that administrators see, and the mount read it again for
the groups. With 480 threads that was nearly once for each open. They now share one read a second. Reading and opening in `/proc`
fell from 5 to 9% of the mount's samples to about 3% of the loop's.

## What remains

With scans the loop is still the limit. Its profile is flat: 59% user code, in which no function of ours has 2%; 10% reading
`/dev/fuse`; 8% replies; 4% the socket; 4% page faults, mostly of the cache. Further gains need fewer requests.
