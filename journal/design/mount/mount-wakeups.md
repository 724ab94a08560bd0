# Waking the mount's callers

Continues [mount-event-loop.md](mount-event-loop.md). Unless EPYC is named, figures are from 12 otherwise idle cores of a
Xeon virtual machine, where writing a reply takes 2 to 4 us. On the EPYC machine a wakeup alone takes about 10 us.
Commit `c8e967f` has the switches and the request trace.

## One job and 3,000 small files

A scanned file took 530 us: 29 FUSE requests of 10.5 us, of which the handlers had 1 us, and three round trips. The
caller's CPU halts during each request. A bare loop on `/dev/fuse`, in us for each request, two runs:

| Daemon | |
|---|---|
| Sleeps | 33, 53 |
| Polls on another CPU, as the mount did | 9.7, 10.7 |
| The same, and a `SCHED_IDLE` thread keeps the caller's CPU awake | 8.6, 8.6 |
| **That thread also writes the reply** | **5.8, 5.7** |
| That thread is the whole daemon | 5.3, 5.1 |

I had taken it as settled that the mount cannot pin its callers. It can follow one: the scheduler treats a CPU that runs only
`SCHED_IDLE` threads as idle, so the caller wakes where it was, without an interrupt. The last row is unsafe, because a busy
program would starve the thread that holds the client's mutex. The writer holds nothing, and a reply can be written twice.

| Change, each measured by itself | Effect |
|---|---|
| The colocated writer | Lock and unlock 19.8 to 14.3 us. Read-only scan 1.53 to 1.37 s. |
| A small delegated file is fetched at its open | Read-write scan 1.21 to 1.13 s, post 0.69 to 0.61 s, with the data in memory. |
| Both, on EPYC, one run | Scans 5.5 and 4.3 s to 3.7 and 3.4 s, post 3.2 to 2.8 s. |
| The loop reads the device again instead of asking epoll | Lock and unlock 11.0 to 9.1 us. Read-only scan 0.83 to 0.76 s. |
| The fetch starts at the LOOKUP instead | Nothing measurable. Not adopted. |
| The server's loop for the mount polls (`39c337a`) | Scans 15 to 25% faster, but in a close the server's time for a later update rose from 113 to 226 us. Not adopted. |

The machine's speed drifted between rows. All changes together, on a disk that other work shared, in three alternating runs, in seconds:

| | 0.2.0 | `228309f` | Gain of the median | In an earlier series, with slower syncs |
|---|---|---|---|---|
| Scan, read-only | 2.77, 3.07, 3.02 | 1.03, 1.06, 1.05 | 2.9x | 4.6x |
| Scan, read-write | 2.57, 2.53, 2.43 | 1.02, 0.85, 1.00 | 2.5x | 2.8x |
| Post | 1.22, 1.26, 1.53 | 1.00, 0.84, 1.61 | 1.3x | 1.6x |
| 200 SQLite commits | 0.40, 0.40, 0.44 | 0.35, 0.38, 0.68 | 1.1x | 1.1x |
| `cp -a` | 1.26, 1.42, 1.48 | 1.14, 1.14, 1.56 | 1.2x | 0.5x; 1.1x when repeated at once |

**The target of 3x is missed.** Before these changes the scans were 2.1 times as fast as 0.2.0 on this machine, and 1.5 times on EPYC, so the
ratios do not carry over. A post cannot reach it: its sync alone, as the local disk shows, takes about a third of 0.2.0's time. Of 417 us in a trace,
the durable write had 240, the nine FUSE requests 80, the open 52 and the read 39.

**A second run on EPYC showed almost no gain:** 3.5, 2.6 and 2.0 s with the writer, against 3.5, 2.7 and 2.5 s without. The trace
showed that it had served only 23% of the replies. One was late about every 2 ms, the interval at which the writer read its
caller's CPU from `/proc`, and each late reply stopped it for 256 requests. Adding 70 us to that read on the Xeon had the same effect:
scans of 1.37 and 1.15 s instead of 1.04 and 0.81 s. A late reply now costs only 16 requests of credit, which gave 1.10 and 0.88 s. That
change was not timed on EPYC.

## Sixty jobs: more cores

All 60 jobs and their 2,600 handoffs on four cores, beside a twentieth of the desktops, with the data in memory. The mount's
handoff p90 / p99 in ms and its cores, one run each, while the jobs scan. The library's p99 was 0.7 ms. "Slow wakeups" adds 12 us
to each reply and each wakeup of a helper, to imitate EPYC.

| Design | As is | Slow wakeups |
|---|---|---|
| One thread | 1.63 / 2.5, 1.0 | 18 / 36, 1.0; the scans fall 0.9 s behind |
| Helpers write the replies | 1.30 / 2.0, 1.3 | 2.04 / 3.8, 1.9 |
| **One of them stays awake during a backlog** | 1.17 / 1.8, 1.8 | 1.98 / 3.5, 2.1; later 1.86 / 2.7 |
| The helpers also read requests and run the handlers, one at a time, in any order | 1.36 / 2.1, 1.8 | 1.79 / 2.6, 2.1 |
| Two separate mounts | 1.13 / 1.7 | 1.74 / 2.6 |

Two mounts share no fence, order or mutex, so they bound what two request loops behind one mount point could gain: 3 to 12% of the p90.
Further readers gain no more, even without the order that RELEASE needs. The limit is the four cores. All 60 scanners start a record at the same instant,
and a job's thread is 0.6 ms late at p99 before it has made a call.

- Without scans and with slow wakeups, the awake helper cut 0.75 / 1.6 to 0.64 / 1.1. Before, the loop woke a helper for most batches, at the
  price of a reply. With fast wakeups it only cost 0.35 cores, so the number of helpers now follows the measured duration of a write.
- The same close on EPYC (`e8ca6d3`), where a write took 8 us, confirmed that. In three alternating runs the mount's p99 fell from 2.2, 3.3 and 3.2 ms
  to 1.8, 1.7 and 2.6 ms, beside the library's 0.9 ms, for 1.6 cores instead of 1.2. With scans it went from 4.0, 5.0 and 10.7 ms to 4.6, 3.8 and 5.3 ms, for
  1.9 cores instead of 1.6.
- FUSE over io_uring has a queue for each CPU, but it is off unless an administrator sets a module parameter. Not tried.
- An idle-priority thread on each of the four CPUs gained nothing here, for two more cores. In a full close on EPYC with 7 to 11 cores stolen, a caller's
  next request followed a reply after 1.5 instead of 11.5 ms at the median, in one run each. That is a case for the guest's `haltpoll` idle driver.
- Not yielding between polls doubled the p99. Short time slices, and helpers at idle priority, changed nothing.

**The ratio to the library.** Without scans the p50 is 0.37 ms against 0.33, and the p99 0.9 to 1.2 against 0.55 to 0.6. A job
makes three FUSE requests and two round trips where a clerk makes one round trip, so it meets each stall of the server twice. The
start is also slow: the mount knows no directory, and each process's first open took its own lookup. A new process now inherits the
prediction of the first lookups before it. An update still has eight FUSE requests, which is the least for its six system calls.

**CPU time** with 64 callers, in us for each operation, three runs:

| | Lock + unlock | `stat` | Open, lock, close |
|---|---|---|---|
| Null file system | 4.9 to 5.3 | 5.6 to 6.4 | 11 to 13 |
| Always two helpers | 12.6 to 14.3 | 11.2 to 12.9 | 52 to 56 |
| Helpers by the duration of a write | 6.4 to 13.9 | 11.1 to 13.6 | 23 to 28 |
| No helpers, one run | 5.9 | 7.4 | 24 |

That is 1.3 to 2.8 times the null file system, against a target of 2. This machine is at the threshold of 3 us. A higher one would meet the
target here, and risk the first row of the table above elsewhere. In a close, the mount's time for an update mostly measures its polling: it
uses 1.0 cores with it and 0.6 without, when the p90 is 0.70 instead of 0.6 ms.

## Overload

The same close, with the loop slowed by 30 us a request, which made handoffs wait for up to 0.2 s. For each update:

| | Requests to the server | FUSE requests |
|---|---|---|
| Keeping up | 4.54 | 8.4 |
| Overloaded, two runs | 4.67, 4.72 | 8.8, 9.2 |

The additional FUSE requests are a LOOKUP and a GETATTR from each thread that meets an expired directory while the first answer is queued.
Attributes with the LOOKUP would save the GETATTR, but a recall cannot invalidate an inode that the kernel has yet to create. Starting an old
directory with the longest timeout changed no count in the close that keeps up, and was not adopted.
