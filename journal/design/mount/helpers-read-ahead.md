# Taking reads off the request loop

Continues [open-cost.md](open-cost.md).

**Problem.** The request loop is the first thing that saturates: in `workloads/mount-updates.toml`, and in the close with 120 batch jobs.
The safety fixes after 0.5.0 were also suspected of having slowed it.

Figures are from a 32-core Xeon virtual machine with Linux 7.3 and the data in memory. The mount and its callers share four cores. One build's rate
varied from 2,300 to 9,100 updates a second with the load of the host, so runs in turn resolve nothing under 30%. A temporary patch therefore switched between the variants
every 60 ms within one run, and counted the WRITE requests of each.

## One update before the change

| | Count |
|---|---|
| FUSE requests | 10: three LOOKUPs, OPEN, SETLKW, READ, WRITE, SETLK, FLUSH, RELEASE. A GETATTR more if the file is open already |
| Wakeups of the caller | 9, by the helpers |
| The loop's reads: the device and `/proc` | 11.4 to 11.8 |
| The loop's writes: two probes for evicted directories, and mostly one invalidation | 2.7 to 2.8 |
| The loop's time | 110 to 150 us |

The loop was busy for 98 to 100% of the time, while a quarter of the four cores was idle and the helpers polled for 40% of their time. Reading the device
was 11% of the loop, `/proc/TID/syscall` 5 to 8%, the socket 8%, and the client library's own code about 30%. No function of ours had 1%.

## Changes

**Helpers read ahead** (`RequestReader`). Earlier attempts gave the helpers the handlers too, and lost the kernel's order. Only the read needs to move: a helper holds a mutex from its read until the request is in a ring of 16.
A request in that ring is to the handlers what one in the kernel's queue is, and the fence still admits it on the loop. The loop never waits for that mutex, and blocks in epoll only after it has seen the ring empty
under it, so no wakeup is needed. A helper that is preempted during its read does delay the loop. So the helpers start after four requests in a row, and stop at their first empty read.

**Helpers read `/proc`** (`OffloadQueue`) for a predicted open. The check [stays before the open](../../bugs/mount/predicted-open-outlived-other-calls.md). Without a backlog the loop reads it itself.

**An open's GETATTR is answered from its prepared file at any latency.** That path existed for round trips over 1 ms. The threshold only kept the read of `/proc` off the loop, and is gone.

Updates a second, each column from one run:

| Variant | | | | 0.9 cores stolen |
|---|---|---|---|---|
| Before | 6,658 | 6,522 | 5,189 | 2,692 |
| Read-ahead alone | 7,756 | 7,836 | 6,317 | 3,038 |
| `/proc` on the helpers alone | 7,785 | 7,717 | 6,439 | 2,754 |
| Both | 8,663 | 8,588 | 7,229 | 2,810 |
| Both, and the GETATTR | | 8,976 | 7,217 | 2,867 |

In the first two columns the helpers read whenever they were awake. In the first three, each of the first two changes gives 16 to 24%, and both 30 to 39%. In three more runs, with up to 1.4 of the four cores stolen and
two of the runs overlapping, both gave 7 to 16%. The GETATTR is rare in this workload.

A close of only the batch jobs, with 4,800 handoffs for 120 jobs and 100 slow desktops, one run each. The handoff's p50 / p99 in ms:

| Before | Read-ahead and `/proc` | And the GETATTR |
|---|---|---|
| 143 / 973 | 80 / 705 | 3.7 / 55 |

That close is at the loop's capacity, where a few percent change the p99 tenfold. With 60 jobs, the p99 was 14.7 and 3.3 ms before, and 3.8 and 5.0 ms after: no measurable change.

**An unlock no longer visits all pending writes.** In the full close with 120 jobs, `WriteFence::find_guarded_mutation` took 8% of an overloaded loop. It scanned the pending writes of all
processes at each unlock, so a backlog slowed its own handling. Two existing counts and a serial number now show that no write can delay the unlock. Its share of a core fell from 1.76 to 0.04% in the full close, where the loop got under half a core,
and from 0.76 to 0.44% in the close of only the jobs, in one run each.

## The full close: the floor is missed

With 120 batch jobs, shortened to 5 or 7 s, in run order. "After" lacks the change of the unlock. The handoff's p50 / p99 through the mount, in ms:

| Build | Stolen cores, peak | Mount | Library |
|---|---|---|---|
| Before | 0.8 | 67 / 410 | 1.1 / 8.1 |
| After | 2.5 | 181 / 676 | 29 / 266 |
| Before | 15.2 | 1,935 / 4,307 | 1,214 / 3,042 |
| After | 0.1 | 143 / 486 | 0.9 / 11 |
| After, with `perf` | 10.6 | 1,211 / 2,524 | 91 / 742 |
| Before | 3.0 | 693 / 1,685 | 32 / 244 |
| After | 7.7 | 234 / 1,211 | 3.0 / 196 |
| Before | 11.2 | 857 / 1,852 | 524 / 921 |
| After, with the unlock's change and `perf` | 12.1 | 1,123 / 2,423 | 613 / 1,953 |
| Before, beside other work | 2.0 | 2,057 / 3,667 | 2,958 / 4,408 |

**The two quiet runs show no gain**, and the new build's is the slower one. I could not tell whether that is the host, whose speed varied by a quarter without any stolen time, or a cost of the change
that the smaller closes lack. No history that was checked to its end had a violation.

## Wrong guesses, and what was dropped

| Guess or variant | Result |
|---|---|
| The safety fixes cost a third of the rate | The first pair of runs had 7,400 against 11,300 for 0.5.0. Two more had 7,700 against 8,400, and 9,100 against 8,500. The only new cost in the profile is the read of `/proc`. The close's p99 of 9.5 against 5.0 ms is within the range of one build above. |
| Huge pages for the program's text and the heap | 8,700 and 8,300, against 7,700 and 9,100. |
| Batches of 96 requests instead of 32, for fewer wakeups of the server | 8,631 against 8,663. |
| One helper instead of two, which mostly share a CPU; replies in bursts of 12 | 2,680 and 2,430 against 2,370, in one run that lost half a core and ran at a third of the usual rate. Not enough to decide. |
| Keeping the latest `/proc/TID/syscall` open | A lone open and close took 312 against 324 us, and 403 us with 0.5.0, in one run on a busy host. Not enough to decide. |
| One age for each cached `/proc/TID/status`, so that the library never reads it again | Those reads are 0.2% of the loop. |

These were switches or patches of a few lines, and have no commit.

## What stands in the way

The floor of 18,000 updates a second is missed: the best that this machine gave the new code was 9,000, at a time when the old code made 6,500. Scaled by the gain, the 12,600 of the release's machine
would become 16,400 to 17,500, which was not measured.

- The loop is still 94 to 99% busy. Four fifths of that is user code, with no function of ours over 1.4%. Its largest symbols are `memmove` (5%) and uncontended mutexes (6 to 8%).
- The four cores have 0.8 idle, and the helpers fill one. So a second loop could add a quarter at most. Waking callers is a third of the helpers' time.
- Only fewer requests lower both. The two LOOKUPs of directories are the only ones that a system call does not need, and [entry timeouts have no exact form](open-cost.md#the-exact-form-of-the-directory-timeout).
