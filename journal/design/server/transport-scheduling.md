# Which scheduling heuristics still pay

## Problem

The transport had grown around an overload: recalled desktops offered 600,000 requests a second, and the
server protected handoffs by answering those desktops last. It had three write priorities, a bulk class
of clients, pacing, stricter pacing under congestion, spare loops that shared backlogs, a loop reserved
for the mount, takeover of stalled loops, and five `thread_local` variables. With range delegations the
overload is gone, and the desktops' wait counts as much as the handoff's.

All runs are the full close with 256 KiB of data in each file, on 32 virtual cores, alternately. The
host was often contended. "Stolen" is the peak number of cores that the hypervisor took in one second.
Waits are in milliseconds, and the desktops' p99 is that of their worst phase.

## Pacing and the bulk class

Commit `aa977c8` has a switch for each heuristic. The server had 10 cores.

| Client | Variant | Handoff p99 | Desktops' p99 | Stolen |
|---|---|---|---|---|
| First range delegations, still an overload | With both | 76, 42, 17 | 3,490, 3,355, 3,221 | 0.4, 1.1, 0.1 |
| | Without | 46, 20, 27 | 2,147, 2,013, 1,611 | 0.1, 0, 0 |
| With combined calls and early range grants | With both | 7,019, 1,576, 371 | 7,516, 2,013, 319 | 20, 14, 4.8 |
| | Without | 321, 12, 64 | 302, 6.0, 14 | 0.4, 0, 2.9 |

The second pair is confounded by the host. The first is not: pacing cost the desktops more than a second
and no longer improved the handoff p99. In that overload it did protect the bystanders (9 to 126 against
2,550 to 3,490), by starving the desktops. Both are deleted, with the congestion rule, which only made
pacing stricter and was not measured by itself.

## Spare loops

Lock pairs on 8 cores, in thousands a second: 156, 170 and 173 with six loops and a spare one, and 152,
172 and 180 with seven loops. Spare loops and shared backlogs are deleted.

## One queue for all loops

Takeover and the reserved loop exist because a connection belongs to one loop. A single queue should make
both unnecessary, and have a better tail. Two versions were built.

- **Shared epoll** (`f11d255`): every loop waits on one edge-triggered set. With 32 loops, a quarter of their
  time went to spinning on that set's mutex.
- **One poller** (`3e51acb`): one loop at a time polls and fills a queue, others are woken only for a
  backlog, and a standby takes over after 0.3 ms without progress. It was meant to save wake-ups.

The server had 9 cores, the mount 3.

| Variant | Handoff p99 | Library only | Desktops' p99 | Stolen |
|---|---|---|---|---|
| **A set for each loop, no pacing** | 701, 428, 559 | 115, 28, 43 | 436, 80, 109 | 12, 5.8, 8.7 |
| Shared epoll | 2,018, 32, 1,221 | 534, 7.8, 166 | 570, 5.2, 235 | 12, 0.5, 8.2 |
| One poller | 1,804, 1,291, 1,352 | 477, 231, 185 | 503, 268, 218 | 9.7, 11, 12 |
| One poller, no CPU shares | 2,095, 1,283, 1,767 | 578, 197, 327 | 638, 243, 386 | 11, 9.2, 11 |
| One poller that polls for 0.1 ms and wakes a loop for every job | 1,268, 969, 1,327 | 210, 147, 252 | 285, 185, 302 | 9.7, 8.7, 9.2 |
| One poller, 32 loops, no cores set aside | 2,261, 617, 1,525 | 294, 15, 157 | 369, 13, 185 | 10, 0, 6.2 |

At equal stolen time the separate sets are two to three times better. On a quiet host the shared set was
as good for library clients. The single poller was never good: with 0.8 and 1.1 stolen cores it gave 224
and 390. In the earlier overload, the shared set gave 1,192 to 1,685, nearly all of it the mount's: its one
connection gets one turn in each round of 3,000. Lock pairs did not separate the three: 128,000 to 140,000
a second in the runs without much stolen time.

Why a shared queue suffers more from stolen time was not traced. Its mutex and its one poller are the
suspects, because a virtual CPU that stops there stops every loop.

## Decision

Each loop keeps its set, with takeover, CPU shares and the mount's loop. Two write queues remain and are
served in turn: immediate replies, and messages that have already waited. They were not compared with a
single queue. A connection now knows by itself whether its input is being delivered, so the transport has
no `thread_local`. A callback is therefore written by its connection's loop, not by the loop that caused it.

## Wrong guesses

- The single poller was merged on the strength of its design and of noisy runs, and reverted 25 minutes later.
- More cores for the server do not help. With 14, the 3,500 client processes on the remaining 14 woke 28 to
  59 ms late at p99, against 1 to 5 ms on 18.

## The end of the close

All clerks close their files together, so one second later the server recalled the ranges of 20,000 files
within a few ticks, to delegate them whole. At a tenth of the size, the desktops' requests rose sixfold for
0.2 s. The holders lose nothing by waiting, so the server now starts at most 80 such recalls in a tick and
spreads the others over 2 s. Its gain in waits was not measured by itself.

## Afterwards

The final lock-pair run used only 7 of 8 cores. In the comparison of spare loops, the mount's idle loop had
taken over for the busy ones, and it now never does. Letting it take over while it has no connection should
return about an eighth; that is not measured.

[server-message-cost.md](server-message-cost.md) replaces the two write queues with one, and lets any loop write again.
