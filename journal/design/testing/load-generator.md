# Keeping the load generator out of the figures

**Problem.** 3,500 client processes share 32 virtual cores with the server. The first full close kept
27 cores busy before any file was contended, with the server at 2. Whatever the generator spends is
missing from the server and shows up as handoff wait.

## Wake-ups are the cost, not the work

A delegated lock and unlock takes 67 ns. Waking a process to do it took about 30 us of CPU (timer
interrupt, leaving the halted state, cold caches), so 588,000 of them per second took 16 to 24 cores.

| Option | Result |
|---|---|
| One wake-up per lock | Kept for the normal day. In the close it leaves no room for the server |
| Many desktops per process | Rejected: SIGSTOP, one connection per client and the library's own thread are part of the test |
| Ten locks per wake-up, at the same rate | Chosen for the close. Waits still count from the burst's scheduled time |

The server pays too. On loopback its `send` runs the receiver's TCP stack and then sends an interrupt
to the client's halted virtual CPU. That was 31% of the event loops' time in the baseline profile.
TCP echo, 8 server cores, 460 client processes on 24 cores:

| Clients | Round trips/s |
|---|---|
| Blocking `recv` | 371,000 |
| `sched_yield` and non-blocking `recv` (commit `12e7475`) | 773,000 |

Polling needed a special client, so it could not measure the library or the close. Keeping the client
CPUs busy from outside does. With 2 server cores and 6 client cores on a loaded machine, one run each:

| Client CPUs | Round trips/s, blocking clients |
|---|---|
| Idle between messages | 50,000 |
| A `SCHED_IDLE` process yields on each | 99,000: the CPU is not halted, but the wake-up preempts, which is still an interrupt |
| A normal process yields on each, and clients are `SCHED_BATCH` | 201,000, close to polling clients (217,000) |

The last became `--spin`, and the polling client was removed. That was premature: on an idle machine
with 8 and 24 cores, `--spin` raised the echo rate only from 400,000 to 450,000, far below the polling
clients. The small experiment also ran the echo server as `SCHED_BATCH`, and the difference was not
traced. With polling wire clients rangefs had reached 296,000 lock pairs/s against NFS-Ganesha's 46,900
(commit `12e7475`, one run); with `--spin` it reaches 188,000. It made no clear difference to the close,
and is not the default. The planned multiplexing wire-level generator was
not built, since library processes saturate the server; it would show the rate without wake-ups.

## Open loop with blocking calls

Batch jobs must use blocking `fcntl`, and a request for a paused desktop's file blocks for 3 s. With
one thread per process, that wait would be charged to the next 130 requests for responsive holders'
files. Each process therefore has 8 threads that take arrivals in order. If all are busy, the delay
counts in the wait and is also reported as `start_lag`. That figure located the first bottleneck:
threads were stuck in durable writes, not in recalls.

## Wrong guesses

- The 6 s tail of the baseline looked like CPU overload. At a tenth of the lock rate it was the same:
  the store created 20,000 data files behind a 32 MiB write buffer.
- Slow handoffs through the mount looked like descriptor-table growth in the threaded batch jobs. The
  table is now sized in advance, but an off-CPU profile showed every kind of FUSE request waiting the
  same 13 ms, which is one saturated queue.
- Bystanders at 50 operations/s each saturated themselves once an operation took 20 ms, and reported
  seconds. There are now 100 at 10 operations/s.
- A lock sent with the OPEN is granted by the server even if the reply carries a delegation. The first
  race workload did that, and so never tested a local lock against a racing recall.
- One supposedly idle machine lost a third of its CPU time to the hypervisor. Each run now reports
  stolen time.
