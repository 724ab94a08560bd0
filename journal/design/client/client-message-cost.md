# The clients' time for each message

**Problem.** In the storm, the 3,500 client processes took about 15 of their 18 cores, and 300 to 323 us a handoff.

## Method

Runs on a shared machine differ by 20%, and most changes are worth 1 to 5%. Two methods resolve about 1% (2% for clerks):

- **Switches for each process** (`90231c4`). The bits of a process's index select its variants in a factorial design, so one
  run measures eight changes, each by itself, under the same noise.
- **Two builds at once,** each with a tenth of the close, on the same cores.

"Xeon" is a fifth of the close on a busy machine, in one to three runs. "EPYC" is one full close on a contended host.

## The roofline

A handoff needs four wakeups: the clerk's timer, its two replies, and the desktop's recall. In a full close the kernel has about half
of the time of those threads, mostly for `send`, which on loopback also runs the server's TCP input, and for sleeping. So 150 us remain
without any user code. A normal day, at 5.1 to 5.8 cores, is two fifths of the clients' time in the storm.

The user code is slow because it is cold. A desktop's operation takes 0.3 us in a loop, and about 7 us in a process that has slept
for 50 ms, with its share of the generator, the kernel and the requests. Three dependent loads took 2 us, and the first instructions after `clock_nanosleep`
2.4 us. That suggests nested page walks through cold page tables; the machines have no counters to confirm it. Removing an access
often moves its miss to the next one.

## Each change by itself

The change of the CPU time of desktops on a normal day (D), or of clerks in the storm (C), in percent:

| | Change | Xeon | EPYC | Kept |
|---|---|---|---|---|
| Library | The cache on huge pages | D -4.7, -4.7, -3.6 | D -6.0 | From 256 KiB on |
| | Prefetching the file's state in the fast path | D -2.8 | D -0.8 | No |
| | Prefetching a cached record before its copy | D +1.2, +1.7, -0.7 | | No |
| | The data's address in the cache's hash table | D -1.0 | | No |
| Generator | One malloc arena | C -4.8, -6.4 | C -15.7 | Yes |
| | A prefaulted heap | C -3.8 | C -1.5 | Yes |
| | The heap on huge pages | D -3.5, -3.2; C -4.6, -4.4 | D -2.9; C -3.9 | No: 7 GB more |
| | No `get_statistics` after each operation (an upper bound) | D -5.3, -4.2 | D -3.6 | As `get_message_count` |
| | Verifying records with AVX2 | D -3.5, -4.4 | D -4.7 | With SSE2, which gains less |
| | No shared sample counters (an upper bound) | D +0.7, +0.6 | D -2.0 | No |

With two builds at once, for all clients:

| Change | Result | Kept |
|---|---|---|
| A long wait leaves the socket to other calls | 3 and 5% less for a handoff | Yes |
| Fewer allocations; a recall had 36, and a clerk's update 32 | About 1% less | Yes |
| Link-time optimization and `-fno-plt` | 2 to 3% less | No: it slows every link |

The generator's controller also runs on the clients' cores now. Its sampling visits every process as the storm begins, and could
preempt an event loop. That was not measured by itself.

## The extra wakeups

I took the clerks' second wakeups for overlapping calls, and so for unavoidable. But they were as frequent when a call took 0.3 ms.
Many clerks have a thread that waits for a stopped desktop. That thread was the first to block, so it
received every reply and woke its caller. Now it stops polling once all other calls have twice completed before it. The clerks'
context switches fell from 13,800 to 12,100, where the least is 11,400. A first version stopped after any two other calls,
and cost 16 busy threads of one client up to 7% more CPU time.

## Result

In three full closes of `4bb85fb` with 256 KiB in each file, the clients took 12.6 to 13.4 cores, and the handoff p99 was 2.1 to 2.7 ms.
The first run after populating had 14.2 cores and 6.6 ms. That commit also has the server's changes, which explain most of the p99.
**The clients' time for a handoff, above a normal day, hardly changed:** 298 to 309 us, on another machine than the earlier figure.
In the clerks' profile, no function of the library has over 1%.

## Checks of earlier figures

| On the Xeon | 0.2.0 | Now |
|---|---|---|
| Delegated lock, cached 4 KiB read and unlock over 512 records, ns, alternately | 309, 344, 328, 392 | 269, 328, 341, 302 |
| The same with `lock_and_read` | 230, 324, 263, 330 | 218, 216, 319, 258 |
| Local locks of two clients that take turns; in every sixth, the other has the file open throughout | 1.5% | 83%, which is all in the other turns |
| Locks transferred for each lock held in a contended file, with 50 to 10,000 locks a desktop | | 1.00 to 1.04 |
