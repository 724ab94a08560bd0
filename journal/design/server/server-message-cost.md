# The server's time for each message

## Problem

The storm's second took 8 of the server's 10 cores, and the target is 5. The suspects were thread changes, wake-ups,
shared mutexes and allocations.

Unless stated otherwise, a figure is one full close on a virtual machine with 32 AMD EPYC cores: 10 for the server, 4
for the mount and 18 for the clients. Files held 256 KiB, and the run ended 1 s after the storm. Commits `72e516a`
(series 1, eleven messages a handoff) and `4967122` (series 2, eight) have the switches, a trace of every step of over
2 ms, and the script. Cores repeat within about 2%. A single p99 can double.

## The roofline

A profile of the loops in series 2, scaled to their usual 6.0 cores:

| Part | Cores | Can the server avoid it? |
|---|---|---|
| Waking the receiver, inside `send` | 1.2 | No. The interrupt leaves the virtual machine. Remote clients would not cost it. |
| The rest of `send`, with the receiver's TCP input | 1.15 | Only with fewer messages |
| `recv` and `epoll_wait` | 0.55 | Only with fewer messages |
| Other kernel time: reads of data, page faults, switches | 0.5 | In part |
| User code | 2.6 | In part |

The store's threads add 0.85. So 4.3 cores are spent before the loops' user code, and 5 would leave that 0.7, about a
quarter of what it takes. Its profile is flat: on an Intel machine, the 200 hottest instructions had 54% of the samples,
and the hottest of them were first touches of a client, a file or a heap block. No single function of the protocol has 2% of
the loops' time. Only fewer messages can reach the target on such a machine.

The wrong guess was that sleeping is the cost. A close at a fifth of the size suggests it, with 10% of the loops' time in
switches. At full size a loop already handles six or more messages for each switch.

## Each change by itself

Waits are in ms. "Stolen" is the peak number of cores that the hypervisor took.

| Series | Variant | Server cores | Handoff p50 | p99, library clients | Stolen |
|---|---|---|---|---|---|
| 1 | A connection's own loop writes | 7.92 | 2.3 | 25 (the pool was still growing) | 0.1 |
| 1 | **Any loop that is awake writes** | 7.75 | 1.7 | 6.3 | 0 |
| 1 | That, and polling in batches | 7.62 | 2.0 | 4.5 | 0 |
| 1 | With batches: short time slices for the loops | 7.58 | 2.0 | 5.1 | 0 |
| 1 | With batches: no CPU shares | 7.49 | 2.0 | 5.8 | 0 |
| 1 | With batches: no checkpoint or writeback | 7.36 | 1.8 | 4.2 | 0 |
| 1 | With batches: 5 loops instead of 8 | 6.19 | 19 | 64 | 0 |
| 2 | All changes, with batches | 6.79 | 2.4 | 4.9 | 1.5 |
| 2 | **Without batches** | 6.89, 7.08 | 1.7, 6.2 | 3.7, 72 | 0.6, 3.2 |
| 2 | With batches: the commit thread finishes durable requests | 6.89 | 2.4 | 5.3 | 1.3 |
| 2 | With batches: background threads preempt; a spin of 10 us, not 50 | 6.84 | 2.3 | 8.4 | 1.0 |
| 2 | With batches: prefetching, and recycled requests and replies | 6.85, 6.91 | 2.1, 2.1 | 5.0, 5.5 | 0.7, 0.5 |
| 2 | With batches: link-time optimization | 6.89 | 2.1 | 5.5 | 0.9 |
| 2 | With batches: huge pages for the heap | 6.62 | 1.9 | 4.2 | 0.5 |

Kept:

- **Any awake loop writes.** A callback leaves from the loop that caused it. The two write priorities went with that:
  a loop now writes all that it has queued before it reads again. They were not compared by themselves.
- **Durable requests continue on the loops.** That moved 0.17 core from the commit thread and added 0.10 to the loops.
  Runs of callbacks that took over 2 ms fell from four to between zero and two.
- **Background threads do not preempt.** The trace showed up to three loops waiting 6 ms for the log's mutex at once.
  Apply and checkpoint threads are now `SCHED_BATCH` with a short slice, and a loop spins longer before it sleeps. The
  spinning is 3% of the loops' time.
- **Timers** are appended to a list, and the tick sorts those that are still needed. Sorting them had been about 2% of the
  loops' profile; the closes did not separate it.

Rejected:

- **Polling every 0.25 ms under load**, as a network card coalesces interrupts (`b02a1a6`). It saved up to 10% at a fifth of the
  size, but 1% at full size, for 0.3 to 0.6 ms on each handoff.
- **Prefetching, recycling and link-time optimization**: no change. Nor did jemalloc or tcmalloc lower the share of user
  time in small closes, although mimalloc has a tenth of it: the cache miss moves to the block's first use.
- **Huge pages** gained 3% in their one run. mimalloc's option first takes the host's reserved huge pages, and each
  thread's heap then grows in steps of 2 MiB. Their effect on a new machine's first storm (below) was not measured.
- **Fewer bare acknowledgements.** On a normal day the server sends none, and a client one for each exchange. In the
  storm the server sent 1,463 beside 5,057 replies and callbacks, about one for each callback's reply. Each follows the
  last message of an exchange, so there is no data that could carry it.
- **io_uring** was not tried again: entering the kernel is under 2% ([event-loop.md](event-loop.md)).

## Five cores

The storm needs more than five cores, so the wait is the backlog at its end.

| Loops for TCP clients | Series 1: handoff p99 | Series 2: handoff p99; desktops' p99 |
|---|---|---|
| 5, and the mount's, unrestricted | 250 | 195; 243 |
| **4, and the mount's, each on its own core** | 300 (with short slices) | 85; 59 |

With six loops, they waited 1.8 s in that second for a CPU, and with five 0.7 s. A fifth of the cores now gets no TCP loop
from five cores on, instead of from eight.

## Why 1 MiB in each file seemed slower

It is not the reads: the loops took 6.4 to 6.8 cores with either size. The slow run is the first one after the files are
populated. `scripts/close` always populates, and the benchmark that used 256 KiB keeps its data.

| Series 1, library p99 | First run | Second | Third |
|---|---|---|---|
| 256 KiB | 75 | 25 | 6.3 |
| 1 MiB | 69 | 9.8 | 29 |
| Cores of the thread that prepares the pool's growth | 0.39; 0.49 | 0.10; 0.13 | under 0.03 |

(The later runs also differ in the switches above.) In a first run the block pool still grows during the storm, at about
10 us of kernel time for each page, probably because the guest has never touched that memory. Loops stalled for 10 to
24 ms beside it. The store now prepares that space beforehand. What remains of the size: a checkpoint takes about twice as
long, and the machine is 1.5 cores busier outside the server, where clients woke up to 11 ms late.

## Lock pairs and durable updates

Server on 8 cores, 460 library clients, one run each of series 2:

| | rangefs | NFS-Ganesha | Ratio | Target |
|---|---|---|---|---|
| Lock pairs a second | 149,500 | 31,900 | 4.7 | 7 |
| Locked durable updates a second, for 15 s | 63,900 | 12,700 | 5.0 | 8 |

In a profile of lock pairs on an Intel machine, `send` was 62% and user code 24%. With no user code at all, the ratio
would therefore be 6.2. The echo bound behind the target had clients that never sleep.

While the mount is idle, its loop now writes for loops that have a backlog. The server then uses 7.9 of its 8 cores instead
of 7.0. The gain is unproven: series 1 had 145,300 pairs a second without it, on another machine of the same type, and
comparisons on a loaded machine were within their noise. Version 0.1.0 was not run again.

## Takeover

Loops no longer wake every 250 ms to check timeouts; the timer thread does that. It also wakes a loop when another has
stalled, because an idle loop otherwise never noticed. The stall timeout rose from 0.3 to 1 ms for the batches, and all
the figures above have that value, so it stayed.

[server-roofline.md](server-roofline.md) continues from here, with a measured roofline.
