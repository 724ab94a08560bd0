# Dispatching FUSE requests

Times are from 32-core virtual machines, where waking a thread on an idle core takes about 10 us of
the waker's time and 30 us of latency. "Loaded" means that other jobs kept the machine's run queue
above its core count, so only differences of 2x count there.

## The floor

A FUSE file system whose lock handler does nothing, lock + unlock by one caller, two runs each:

| Loop | us |
|---|---|
| Native `fcntl`, for comparison | 1.4 |
| libfuse's thread pool | 143, 165 |
| One thread, blocking `read` | 123, 180 |
| One thread, polling for 20 us | 121, 97 |
| One thread, polling for 100 us | 48, 51 |
| Caller and file system pinned to one core | 16, 14 |

Wakeups are nearly all of the cost. Polling removes one of the two per request, but only if it
outlasts the caller's own wakeup. Pinning is best, but the mount cannot pin its callers.

The mount therefore has one leader thread that starts every request. Lookups, opens, locks, reads and
writes are asynchronous calls, so a waiter occupies no thread. On the real mount, on an idle machine,
polling took a delegated lock + unlock from 140-177 us to 40-56 us (six runs each).

## The mount in the month-end close

At the baseline, files requested through the mount waited 5 s at the median, against 9 ms through the
library. They are 13% of the files, so they set the p99. The causes, in the order found:

| Cause | Change | Effect |
|---|---|---|
| libfuse 3.14 never sends `FUSE_PARALLEL_DIROPS`, so lookups in a directory were serial. | Set the flag in the INIT reply. Also allow parallel writes to a file. | Not separable: storage stalls of seconds hid it (p99 0.4-3.9 s before, 1.5-4.7 s after). |
| 480 threads shared 64 session slots, which parked opens and durable writes filled. | 1,024 slots, at most half for writes. | With the storage fixes, p99 0.5 s. |
| One thread wrote all replies, at one wakeup each. | Up to four reply threads write the replies of a thread that has a backlog. | 64 callers, delegated locks: 24-30 us per pair to 11-13 us (loaded). No measurable gain in the close. |
| One socket write per request. | Requests that arrive together are sent together. | 64 callers, `stat`: 38-40 us to 29 us (loaded). |
| The server read 32 KiB per connection and loop iteration. An iteration took milliseconds in the storm, so the mount got 10,000 requests/s and a lookup took 30 ms. | A server loop reserved for the Unix socket, and larger reads for a busy connection. | Lookup 30 ms to about 1 ms; p99 524-632 ms to 61-94 ms in the two best runs, 270-520 ms in others (loaded). |
| The mount and the batch jobs wait for a CPU behind the server's saturated loops: the leader ran for 454 ms and was runnable for another 382 ms of 800. | Cores of their own. | See below. |

Full close, idle machine, three alternating runs, p99 handoff wait through the mount:

| Placement | ms |
|---|---|
| Server and mount share 12 cores | 428, 397, 511 |
| Server on 10 cores; mount and batch jobs on 4 others | 37, 319, 255 |

The hypervisor withheld 13 s of CPU time in the 37 ms run, and 68 s and 47 s in the other two. The
mount remains the slowest path of the close. A handoff through it is three FUSE requests and three
round trips (LOOKUP, OPEN, LOCK), where the library sends one compound.

Wrong guesses: the mount's CPU profile pointed at reply wakeups, and the reply threads were built for that.
Only timing each request inside the mount showed that the time passed at the server's socket. Running
the mount at nice -10 cut its run-queue wait from about 400 ms to 120 ms and did not improve the p99.
The leader polls only for a lone caller, so that it keeps the scheduler's preference for a waking
thread; in the close that made no difference above the noise. Commit `07ff02a` has all of these as
environment switches.

## Other changes

- `stat` by name is one round trip instead of two: 213-257 us to 102-126 us.
- glibc returned the buffers of 1 MiB writes to the kernel and faulted them in again. Higher trim and
  mmap thresholds cut page faults from 29,000-192,000 to 14,000-18,000 per run, and a write from
  2.3-4.9 ms to 1.7-2.0 ms (loaded). On an idle machine it is 2.2-2.4 ms, from 2.1-3.2 ms.
- Not done: every first open waits for a durable recovery record, even a read-only one. That is most
  of the 0.8 ms of an open, and of the time that tar and rsync take.

## Each heuristic, measured again

After the thread pool was removed and the server had range delegations. A 32-core machine that ran nothing else,
three runs, in us for each operation of 64 threads:

| Variant | Delegated lock + unlock | `stat` | Open, lock, close |
|---|---|---|---|
| As it was | 7.4, 7.7, 8.7 | 12.6, 13.4, 13.9 | 60, 64, 86 |
| No `ReplyWriter` threads | 24.1, 23.3, 27.9 | 14.4, 19.3, 19.9 | 69, 66, 73 |
| No batching of socket writes | 9.6, 7.0, 7.8 | 19.1, 21.5, 21.9 | 100, 119, 100 |

Both stay. The reply threads were expected to go, and in the close they again made no difference above the noise. But they
triple what 60 batch jobs get from one mount while they scan delegated files.

Polling only for a lone caller did not pay. A close of half the size, p99 handoff wait in ms, through the mount and
(in brackets) through the library in the same run. The hypervisor withheld CPU time in the third.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| As it was | 4.0 (1.9) | 6.9 (3.1) | 10.7 (4.3) |
| No reply threads | 3.9 (1.7) | 3.9 (1.9) | 19.3 (6.7) |
| No reply threads, and polling for any callers | 2.7 (1.6) | 4.3 (2.0) | 5.8 (3.6) |

The loop now polls whenever its last request came within 1 ms. The ratio to the library is 1.6 to 2.1, against a
target of 1.5. What remains is three system calls and three round trips against one compound. The size check after a
grant had made it four, until the LOCK reply brought the size. Not built: reading the `open` flags from `/proc` at the
LOOKUP, to start the recall one round trip earlier.

Without polling for the server's reply, a SQLite commit took 5.7 to 6.2 ms instead of 3.7 to 4.7, though a refused
directory lease added up to 7 requests in those runs. It stays.

Polling had a fault of its own. With a busy process on the loop's CPU, each yield gave away a whole time slice, and a
lock + unlock took 7.3 to 7.7 ms. After a yield of over 0.5 ms the loop now sleeps instead for 20 ms: 0.06 to 0.23 ms.

The mount does not use the library's lock-and-read. It would have to guess the read, and serve bytes from before it,
which a writer without a lock can have changed. A busy file gets range delegations instead.

## The full close

At full size the mount still sets the handoff p99: one run gave 43 ms against the library's 8, with the request loop
78% busy, polling included. In a profile with ten times the batch jobs, on a busy machine, about 45% of that thread's
time was reading `/proc/TID/status` for each caller's groups, once a second for each thread, and handoffs took seconds.
That share did not reproduce. [One thread for the mount](mount-event-loop.md) continues from here.
