# Who waits when the server is overloaded

## Problem

On one machine the close is an overload. The recalled desktops offer 600,000 messages a second and
12 event loops deliver about 300,000, so all 3,000 desktops have a request queued. The first loop
served sockets in arrival order, and every hop of a handoff (the OPEN, the delegation return, the
reply after the log sync) waited behind that queue.

The profile suggested the remedy. Reading and executing a request is about 15% of its cost, and
writing the reply 77% (see [event-loop.md](../server/event-loop.md)). A loop can therefore afford to read and
execute everything at once, and keep the queue on the write side, where it knows what each message
is. Classifying on the read side would have meant decoding and copying requests.

## Design

| Priority | Messages | Written |
|---|---|---|
| Urgent | Callbacks, replies that waited for a recall, a lock or the disk, and large replies | At once, by the loop that produced them |
| Interactive | Other replies | Up to 32 per iteration |
| Bulk | Replies to a client that has had 8 immediate replies in a row | 4 per iteration, or 1 after any interactive reply |

The rule names no operation and no client, so it holds for any NFS client. An urgent message takes
the connection's queued output with it, so a recall does not wait behind the holder's bulk reply.
An idle server writes everything in the same iteration.

## Steps

A fifth of the close on 8-core virtual machines with 2 server cores. Each figure is the median of
one run on each of six machines, whose speeds differed by a factor of two. Compare within a table.

Data on disk:

| Variant | p50 handoff | p99, library clients | Bystander p99 |
|---|---|---|---|
| Arrival order | 39 ms | 163 ms | 0.94 s |
| Urgent first, one queue for all other replies | 14 ms | 39 ms | 2.1 s |
| Urgent first, with the first 8 replies also written at once | 26 ms | 71 ms | 0.31 s |
| The same, but a callback also restarts the count of 8 | 52 ms | 288 ms | 0.81 s |

Data in memory, to remove the disk's noise:

| Variant | p50 handoff | p99, library clients | p99, all |
|---|---|---|---|
| One queue | 5.2 ms | 21 ms | 94 ms |
| Three priorities, 8 writes per iteration | 4.1 ms | 16 ms | 61 ms |
| Only one bulk write after interactive ones | 3.9 ms | 16 ms | 89 ms |
| 4 writes per iteration | 2.3 ms | 15 ms | 33 ms |

The full close on 32 cores, 12 for the server, alternately, three runs each (commit `b67be76`):

| | p50 handoff, ms | p99, library clients, ms | p99, all, ms | Server locks/s, thousands |
|---|---|---|---|---|
| Arrival order | 23, 21, 34 | 62, 73, 113 | 2,069, 2,044, 2,067 | 158, 155, 141 |
| Priorities | 9.6, 22, 6.8 | 29, 68, 20 | 701, 920, 490 | 110, 84, 121 |

The p99 over all files was then that of the mount. The cost is throughput: the desktops' rate in
the second after the arrivals fell by about 30%, and the plain lock
benchmark lost 1 to 5% (140, 151 and 152 against 144, 160 and 154 thousand pairs/s).

## Wrong turns

- **Three interactive replies per iteration starved bystanders.** Their p99 rose from 0.4 s to about
  1 s. I suspected that they were classified as bulk, but counters showed none of their replies
  was. Urgent writes made iterations long, and the fixed quota left a standing queue. With a quota
  of 32, their median fell from 352 ms to 130 ms (one run each, on a busy machine).
- **`sched_yield` before bulk writes** cut the median handoff wait from 3.9 to 1.9 ms on the small
  machines, by letting the log's thread run. Once that thread asked for a short time slice the gain was gone (library p99 of
  36, 30 and 23 ms without the call), and beside CPU-bound programs the loops gave their cores away.
- **Lowering the loops' priority** (nice 5) in favor of the store's threads made the median worse on
  five of six machines.
- **A fair share starves the mount.** Its one connection carries all batch jobs, and got one 32 KiB
  read per iteration of a loop that it shared with 290 desktops: a LOOKUP took 30 ms. Unix socket
  peers now have a loop of their own, and a connection that fills a read gets 256 KiB next.
- **Pinning each loop to a core** looked promising in three runs with 12 server cores (p99 of 448,
  666 and 458 ms), but did not hold up. With 16 server cores it doubled the p99 (574 against
  289 ms), and on shared cores it improved the median and worsened the p99 (1,370 against 953 ms;
  one run each). A 100 us time slice on top of it was worse in every figure. Commit `df6298b` has
  these switches.

## What remains

At commit `df6298b`, with 12 server cores, the p99 handoff wait was 30 ms for library clients and
606 ms through the mount, and the bystanders' p99 was 120 ms against 6 ms when quiet (one run). The
targets are 10 ms and twice the quiet figure. [storm-latency.md](../server/storm-latency.md) continues from there.

[transport-scheduling.md](../server/transport-scheduling.md) remeasures these heuristics with range delegations.
