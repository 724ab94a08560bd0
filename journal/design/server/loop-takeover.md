# Event loops that lose their CPU

## Problem

The handoff p99 was 9.4, 16 and 210 ms in three runs, and [storm-latency.md](storm-latency.md) blamed
the hypervisor. But runs with almost no stolen time still gave 40 to 110 ms now and then.

The figures below are from closes of 6 s with 10 server cores, on shared 32-core virtual machines.

## Three causes

Each handoff was stamped at every step, and the p99 computed for each 100 ms of the storm.

1. **The first 300 ms saturated the clients' cores.** There were 112,000 page faults in the storm's
   second, a fifth of the clients' CPU time early on. About a third were at the generator's own
   bookkeeping, in shared arrays that each process had yet to map. That was an error of measurement.
2. **Each recalled desktop got eight replies at ordinary priority** before it counted as a bulk client:
   24,000 replies at the start of the storm, in the bystanders' queue.
3. **Isolated stalls of 50 to 130 ms** were in the steps that need an event loop. Samples per CPU showed a
   kernel thread running for 130 ms on the core to which one loop was restricted. That loop was 90% busy,
   got half of its core, and an eighth of all clients queued behind it.

The third matters beyond the benchmark, because the user runs 60 batch jobs on the server's host. A
shell loop on one of the server's cores reproduces it.

## Options for the third

| Option | Verdict |
|---|---|
| No CPU shares | Loops wait behind each other; see storm-latency.md. With the takeover, one run was no better either. |
| One epoll set for all threads | Every message could wake a sleeping thread, and a wake-up costs as much as a request. Not built. |
| **Each loop keeps its set, and others serve it when it stalls** | Built. |

After each iteration a loop looks at one other loop. If that one has made no progress for 300 us, it
polls that set and writes its queued replies. A mutex per connection makes one loop its reader. Events are
level-triggered, so those that a stalled loop has already fetched stay visible to the others.

## Each change by itself

The variants ran in turn, six times; commit `0d6ce13` has the switches. In the first three rounds the
hypervisor took up to 17 cores, and every variant gave anything from 5 ms to 2.2 s. These are the other three.
All rows have the corrected generator.

| Variant | Handoff p99, ms | Bystander p99, ms |
|---|---|---|
| Before | 21, 25, 11 | 52, 61, 21 |
| **All changes** | 7.9, 8.3, 11 | 18, 13, 18 |
| Without the takeover | 11, 10, 8.1 | 40, 23, 13 |
| Without "a recall makes the holder a bulk client" | 21, 11, 11 | 80, 52, 97 |
| Without the spare loop | 14, 9.5, 8.5 | 27, 13, 11 |
| Without finer priorities and batches of 4 | 12, 8.8, 11 | 11, 13, 16 |
| With short time slices for the mount and its loop | 11, 13, 8.3 | 18, 18, 10 |
| With the clerks' heaps touched beforehand, in one arena | 7.0, 5.4, 4.6 | 12, 11, 10 |
| Before, beside a busy process | 165, 180, 137 | 839, 772, 805 |
| **All changes, beside a busy process** | 8.6, 7.0, 8.9 | 17, 14, 23 |

Beside a busy process, one pair of runs that differed only in the takeover gave a bystander p99 of 738
and 15 ms.

The warm heaps show that 3 ms of the p99 are still the simulated clerks' page faults. The generator does
not warm them, because a real program has those faults too.

## Spare loops

Leaving two of eight cores without a loop had cost a quarter of the lock rate. Since any loop can now write
for any other, those cores run loops without connections, which take writes from a queue of eight or
more, except during recalls. Polling clients, thousands of lock pairs a second:

| Before | Shared sets, nobody helps | With spare loops |
|---|---|---|
| 213, 217, 222 | 194, 200, 224 | 259, 268, 327 |

The mutexes of a shared set cost about 5%. One run with eight unshared loops gave 305.

## Wrong turns

- **A lost wake-up.** The wake-up descriptor was edge-triggered, and a loop that polled a sleeping loop's
  set took the edge. All tests passed; it showed as spare loops at 2% CPU beside queues of 55.
- **Finer priorities.** Replies that waited for a recall went before those that waited only for the disk,
  and bulk replies waited until all other queues were empty. The table shows no gain, so both were removed.
- **Batches of 4 everywhere** hurt clients that return a delegation with one request per lock, as Linux
  does. With the library changed to do so, the p99 was 65, 87 and 97 ms, against 14, 16 and 29 ms with 16 (and
  24, 48 and 55 ms in a later set). The code before gave 68, 120 and 121 ms. Small batches gave about 5%
  more opens, so they remain for a backlog that spare loops share. Writing the steps of a return at once
  changed nothing: 13, 17 and 21 ms.
- **Letting the mount's loop take over during recalls.** Thread statistics first showed it 80% busy in
  the storm, but they had been sampled a second late. A longer timeout for it gained nothing in the
  ordinary close (11, 8.2 and 5.5 ms, against 11, 4.3 and 7.2), so we left it. Overload showed the cost:
  every loop then looks stalled, and the mount's requests finished last. With that loop reserved during
  recalls, 20,000 requests at once took 0.57, 0.60, 0.61 and 0.81 s, against 0.64, 0.91, 0.94 and 0.97 s.
- **A half-closed connection lost its last reply** if another loop was writing it: 7 of 16,000 under
  load. The independent review found and fixed that.
- **13 cores for the server and 14 for the clients** gave 62 and 154 ms. The clients' cores saturate first.
- **Avoiding the page cache for reads of holes** would save a tenth of the loops' time in this workload.
  It was not built: real ledgers are dense, and `SEEK_DATA` can block.

## What remains

The tail is now the mount's: a p99 of 10 to 15 ms, against 5 to 7 ms for the library. Its handoff is three
requests, each through three threads that are about half busy with 30,000 requests a second.

## How much of the gain is the server's

Twelve full closes of each version ran alternately, on two machines, all with the corrected generator.
The first six of the new code (`af3f807`) gave 3.5, 4.2, 4.4, 6.7, 51 and 196 ms, against 4.5, 5.0, 5.9, 48, 77
and 534 ms. [Performance](../../../docs/performance.md) has the other six. So on an undisturbed host the old server
meets the target too, once the generator is corrected, and the server's own gain there is about a fifth.
Its large gain is beside a busy process. Nothing helps when the hypervisor takes a third of the cores.

Opens and durable updates were measured while their machine was slow. Alternating runs then gave 73,000 to
75,000 opens a second against 65,000 to 72,000 before, and 21,600 to 23,900 updates against 21,700 to 26,100.
Earlier that day, the old code had done up to 137,000 opens and 40,000 updates on the same machine.

## Known cost of level-triggered sharing

A loop polls without sleeping while a stalled thread holds one of its readable connections, or the write
token of a half-closed one: 500 ms of CPU time in 500 ms, with the holder blocked on purpose. It still serves
its other connections, and the polling ends with the stall.

[transport-scheduling.md](transport-scheduling.md) remeasures these heuristics with range delegations.
