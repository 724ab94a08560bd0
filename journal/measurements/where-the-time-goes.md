# Where the close's time goes

## Questions

1. On one machine with 32 cores and no other work: how far is the close from the hardware's limit, and why are the slowest 1% of the handoffs slow?
2. At which load does it break, and why?
3. Does a group of three on separate machines carry the full close, and does a failover then keep its bounds?

## Method

The build is d76fb8c7, on a virtual machine with 32 AMD EPYC cores, 64 GiB, ext4 and Linux 7.3 with a tick of 4 ms. The close is the full one: 3,000 desktops, 40,000 files, 400 clerks and
60 batch jobs, on 10, 4 and 18 cores. Each file has 256 KiB, because the disk cannot hold the usual 1 MiB. Every history in this entry was clean. A full run has 12.8 million holds.

Three plain runs give the times. The hypervisor took 0.4 to 0.5 cores in their storms. The first populated the store, and the others restarted on it. The generator had a patch that logs when each process
ends a phase. `schedstat`, `/proc/stat`, PSI and `diskstats` were sampled twice a second. One more run had `perf record` with kernel stacks. Four had a trace of the scheduler and of each RPC record's `send` and `recv`.

The limits were measured on the same machine:

| Limit | How | Result |
|---|---|---|
| An idle round trip; a synced write of 4 KiB | `rangefs-load roofline` | 0.066 ms; 0.105 ms |
| Exchanges of ten loops with 460 clients | The same | 721,000 a second |
| The bare storm | 3,460 processes with the close's timers, message sizes and 95,000 exchanges a second, and eight loops that only forward the messages of a handoff | p50 0.27 to 0.28 ms, p99 0.55 to 0.68 ms, 2.4 to 2.5 cores, in the three runs that lost at most 0.12 cores |

This was the third machine. On the first two the hypervisor took 1 to 9 cores even from the bare storm, whose p99 was then 1.1 to 63 ms. Five closes on the first had 5.3, 62, 64, 211 and 532 ms, the last two with tracing.

## One server

Times count from the start of the phase. A cell has the median of the three runs, and the range where it matters.

| Phase | Limit, and how it was counted | 50% finished | 90% | Last | Single requests, p50 / p99, ms | Why the last were last |
|---|---|---|---|---|---|---|
| Connect, open, lock and fill the caches | 2.4 s: 1.7 million exchanges at the echo's rate | 6.1 s | 6.7 s | **6.7 s** (6.3 to 7.5) | Not sampled | No tail: all share nine saturated loops, and the last started 1.7 s late |
| Normal day, 3 s | Open loop. A write takes 0.17 ms: a round trip and a sync | On schedule | | | Desktop 0.12 / 1.25; write 0.69 / 1.8 | An operation waits for the earlier writes of its burst |
| Storm, by file | 1.0003 s: the last arrival and a bare handoff | 0.501 s | 0.902 s | **1.001 s** | **Handoff 0.72 / 3.0** (2.8 to 3.5); desktop 0.16 / 2.1; write 1.0 / 3.0 | They arrived last |
| Storm, by clerk or batch job | The same | 0.986 s | 0.999 s | 1.001 s | Library 0.68 / 2.4; mount 1.2 / 5.2 | |
| The same with the files of stopped desktops | 2.95 s: the end of their pause | 0.997 s | 2.962 s | 2.971 s | | A fault: 1% of the desktops are silent |
| Rest of the close, 4 s | Open loop | On schedule | | | Desktop 0.13 / 1.8; clerk's lock 0.56 / 1.9; batch job's 1.2 / 5.2 | |
| Clerks and batch jobs close their files | Not counted | 0.024 s | 0.23 s | 0.25 s | | The 60 batch jobs, which have more files and share one mount. 99% of the clerks end within 0.05 s |
| Desktops lock locally again | Not counted | At once | At once | 1.8 s | Desktop 0.12 / 1.4 | Over 90% never needed the server for a lock |

So the phases end on time, and what is far from the limit is the single handoff: 2.6 times at the median, and 5 times at the p99. The set-up takes 2.8 times its limit.

### What the cores did

Cores, from the profile. "Sleep" is the system calls that wait and wake. "Disk" is CPU time in the file system and the block layer. "Run queue" is the mean number of threads that are ready and not running.

| Phase | Who, of how many cores | Computing | Sending and receiving | Sleep | Disk or FUSE | Page faults, other | Idle | Run queue |
|---|---|---|---|---|---|---|---|---|
| Set-up | Server, 10 | 2.2 | 5.0 | 0.4 | 1.1 | 0.2 | 1.1 | 0.2 |
| | Clients, 18 | 6.7 | 4.0 | 2.4 | 0 | 0.8 | 4.0 | |
| Normal day | Server | 0.7 | 0.7 | 0.3 | 0.3 | 0.1 | 8.0 | 0.1 |
| | Clients | 3.1 | 0.7 | 0.4 | 0 | 0 | 13.3 | |
| **Storm** | Server | 2.7 | 2.3 | 0.3 | 0.4 | 0.2 | 3.7 | 0.6 to 0.8 |
| | Mount and batch jobs, 4 | 0.6 | 0.1 | 0.6, mostly polling | 0.5 | 0.5 | 1.2 to 1.7 | 0.8 |
| | Clients | 6.3 | 2.2 | 1.6 | 0.1 | 0.8 | 7.4 | 9.3, and 4.7 on a CPU that is still waking |
| Rest of the close | Server | 1.5 | 1.2 | 0.3 | 0.4 | 0.1 | 6.2 | 0.4 |
| | Mount and batch jobs | 0.5 | 0.1 | 0.7 | 0.4 | 0.4 | 1.8 | |
| | Clients | 4.1 | 1.1 | 0.7 | 0 | 0.2 | 11.2 | |

The profile missed the start of the set-up, so those rows are its shares of the sampled busy time. The last column's figures for the mount's and the clients' cores are from a trace.
In the storm, PSI shows a wait for a CPU in 16 to 17% of the time, for I/O in 3%, and none for memory. The disk takes 370 MB/s and 2,450 flushes a second, and is busy for 63% of the time. No handoff waits for it.

### Where a library handoff waits

Means in microseconds. The library's p99 in the four traces was 5.2, 2.7, 2.0 and 3.1 ms. Each of a handoff's ten stages is divided by the state of the thread that ends it.

| | Middle tenth | Slowest 1% of each trace |
|---|---|---|
| The clerk's and the desktop's own work | 150 to 160 | 250, 210, 260, 280 |
| They wait for a timer, a wake-up or their CPU | 210 to 260 | 3,810, 830, 1,640, 1,460 |
| The loop serves other connections before it reads this one, twice | 190 to 270 | 1,410, 1,030, 500, 830 |
| The loop runs between a read and the send that it causes, twice | 70 to 80 | 1,200, 510, 590, 670 |
| The loop waits for its CPU | 30 to 40 | 450, 410, 160, 250 |
| The loop sleeps: for a mutex, or idle while the request waits for the log | 10 | 1,190, 790, 230, 650 |
| Total | 670 to 810 | 8,300, 3,770, 3,370, 4,140 |

The slowest 1% are not spread over the second. Four windows of 50 ms have 58 to 90% of them, and these causes recur:

- **A clerk's first handoff waits for a commit**, which [records it as a visitor](../design/state/witnessed-opens.md). Those are 2.3% of the handoffs. Their median is 1.2 to 1.7 ms, and they are 12 to 35% of the waits over 2 ms.
  Without them, the p99 of eight runs would be 0.1 to 0.6 ms lower.
- **A background thread shares a CPU with a pinned loop.** Despite its slice of 0.1 ms, it keeps the CPU until the next tick. In every trace the apply thread does so from about 830 ms on, when the storm's 150 MiB have filled the 128 MiB in which
  a [burst stays](../design/storage/peaks-of-load.md). In two, the [heap reserve](../design/server/heap-reserve.md) was refilled from 380 to 460 ms: that waits only above 6 of 10 cores, which is just what the storm uses.
- **All loops then stop for 2 to 4 ms**, once or twice in three of the traces. They sleep until another loop or the commit thread wakes them, so the preempted thread must have held a mutex. We did not trace which.
- **The machine.** Its `kdamond` kernel thread cannot be preempted, and kept a loop from its CPU for up to 28 ms. In the first trace it is 1,740 us of the clients' 3,810.

The mount has 13% of the handoffs, and 32 to 71% of the slowest. Its handoff is five FUSE requests in turn, all through one thread of the mount and one loop of the server, so a stall of either delays every batch job.

### Two fixes that gained no handoff time

Runs of 5 to 7 s, in turn. Each cell has the handoff p99 in ms, and after it the cores that the hypervisor took in the storm.

| Variant | Runs | Durable write's p99 in the storm |
|---|---|---|
| Unchanged | 2.53 (0.29), 5.72 (2.67), 1.77 (0.05), 11.6 (0.16), 3.06 (0.61) | 3.8, 10.5, 3.0, 3.5, 6.0 |
| Background threads on a CPU of their own | 3.32 (1.05), 2.32 (0.76), 3.03 (0.51), 2.54 (0.33), 10.1 (1.02) | 7.1, 5.2, 5.2, 5.5, 7.1 |
| Unchanged, at e0bafc70 | 5.09 (0.90), 2.11 (0.07), 2.18 (0.11), 2.13 (0.04), 2.36 (0.10), 2.25 (0.09) | 5.5, 3.4, 3.5, 4.2, 3.4, 3.9 |
| 160 MiB for a burst; the heap's thread waits above 4 cores, and yields after each block | 1.84 (0.07), 3.46 (0.83), 4.00 (0.21), 2.15 (0.02), 2.68 (0.16), 2.21 (0.29) | 2.0, 3.7, 2.6, 2.4, 3.2, 2.6 |

**Wrong guess: those stalls decide the p99.** The second variant thins out the slow handoffs of the storm's last 200 ms and shortens the writes' tail, but the handoff p99 follows the stolen time and the other causes.
It would also fit the buffer to this benchmark's size, for 32 MiB more. Neither was kept, and the second one's three parts were not timed separately.
A buffer of 192 MiB was then kept [for its gain in a group](where-the-time-goes-in-a-group.md). It too only fits the brief's storm: a larger one meets the same stalls later.

## Where it breaks

The same machine, on the store of the earlier runs. Waits are in ms, in run order. An asterisk marks a storm from which the hypervisor took over 1.2 cores.

| Load | Handoff p50 | Handoff p99 | Desktops' p99 | What limits it |
|---|---|---|---|---|
| The close | 0.76, 0.70, 0.72 | 3.5, 3.0, 2.8 | 2.4, 2.2, 2.1 | |
| 5% writes: 53,000 a second | 0.79, 1.0, 0.88 | 3.0, 6.1, 3.1 | 4.7, 8.4, 5.5 | Holds, on 7.0 server cores |
| Hot files: skews of 0.99, and four times the clerks' updates | 0.76, 0.94, 1.2* | 2.9, 12, 5.7* | 3.2, 5.5, 5.2* | Holds, on 6.6 to 6.9 cores |
| Those updates on only ten files | | | 2.4 | Later locks have a p99 of 640 to 700 ms, at 14,700 of 19,000 a second. The cores are idle. By calculation, the hottest record is asked for 1,300 times a second, and each hold has a write of 1.2 ms |
| Twice the storm: 20,000 files in 0.5 s | 18*, 3.0, 2.1 | 92*, 44, 19 | 23*, 7.6, 5.2 | At capacity: it ends 11 to 18 ms late, or 97* |
| Twice the storm: 40,000 files in 1 s | 2.9 | 47 | 26 | The server uses 8.5 of 10 cores, and the clients 15 of 18 |
| All 20,000 at once | 464*, 233, 195 | 904*, 393, 371 | 285*, 52, 40 | 50,000 handoffs a second, with their writes |
| Twice the desktops' rate | 17*, 2.3, 8.5 | 115*, 42, 79 | 55*, 17, 44 | The generator: its 18 cores have 0.1 to 1.2 idle, and the server's 10 have 3 |
| **Twice the batch share: 120 jobs** | 0.67, 1.3*, 1.1*, 0.70, 0.77 | **6.3, 201*, 25*, 123, 80** | 1.9, 5.5*, 4.5*, 1.8, 2.1 | **The mount.** The library's p99 stays at 1.6 to 2.0 in the quiet runs |
| 240 batch jobs | 33 | 1,080 | 3.0 | The mount completes 6,200 of their 12,000 updates a second. The library's p99 is 2.0 |
| 10% writes | 3.4 | 160 | 2,080 | **The store**: 54,000 to 67,000 writes a second, with the disk 80% busy at 560 to 670 MB/s |
| 20% writes | 14* | 389* | 10,200* | The same, at 36,000 to 67,000 |

- **The mount breaks first.** With 180 jobs its request thread was saturated. Two fifths of that thread's time are the unlock after a wake-up, and no function of ours has 1%. It needs a second thread or fewer requests, not a local fix.
- Past the store's capacity, handoffs do wait behind the writers, presumably because a clerk's eight threads are all in writes: at 10% the p99 of `start_lag` is 155 of the 160 ms. The admission thread then takes 0.6 to 0.7 cores.
- The 9.8 GiB of files had a pool of 17.6 GiB after a dozen closes, and it then grew no further.

### ACLs and a quota

Alternately, each on a new store. The second row has ACLs of eight entries, another owner, and a tree quota with both limits.

| | Server cores | Library p50 | Mount p50 | Handoff p99 | Stolen cores |
|---|---|---|---|---|---|
| Without | 6.36, 6.07, 6.10 | 0.91, 0.70, 0.72 | 1.85, 1.13, 1.22 | 9.1, 3.7, 4.6 | 1.09, 0.42, 0.71 |
| With | 6.28, 6.31, 6.08 | 0.78, 0.83, 0.67 | 1.87, 1.67, 1.40 | 6.1, 6.4, 3.4 | 0.85, 0.42, 0.26 |

The limit is 10%. By their medians, the server's cores (3%) and the library (8%) are within it, and within the noise. **The mount is not**: its median is 37% higher, or 18 to 25% relative to the library's of the same run.
In a trace, a batch job slept eight times in a handoff instead of five, and the server got no more messages. Three runs cannot resolve 10% of the p99.

## A group of three on separate machines

The build is 1b168d1c. Three members with etcd, and six client machines, have 8 virtual cores each, and no larger ones could be joined. User-space tunnels connect them, with an MTU of 60,000 and an idle round trip of 1.4 to 1.8 ms.
Each client machine has a mount for its batch jobs. Speeds vary by machine and by the minute: with 600 connections, a bare echo on the three members reached 56,000, 33,000 and 20,000 exchanges a second.

**No group carries the full close on this network**, because its storm has 103,000 exchanges. More client machines would not help: they were 57 to 85% idle. So the table also has a quarter of the close.
The limit of a handoff is two round trips, 3.2 ms. That of the storm is 1 s for a quarter, and for the full close 1.8 to 5.2 s at the echo's rates, before any replication.

A fault begins 0.3 to 0.5 s into the storm. A pause lasts 4 s and a partition 6 s. "Normal" is the time from the fault to the first second in which each 100 ms has a desktops' p99 below 60 ms.

| Size | Fault | Files handed over: 50%, s | 90% | Last | Handoff p50, ms | p99 | Desktops' p99 | No lock for, s | Normal after, s |
|---|---|---|---|---|---|---|---|---|---|
| Quarter | None | 0.52 to 0.56 | 0.92 to 0.93 | 1.04, 1.04, 1.17, 1.30 | 12, 15, 21, 24 | 41, 45, 105, 108 | 22, 25, 46, 50 | 0.03 | |
| | Primary killed | 0.51 to 0.66 | 0.94 to 1.03 | 1.41, 1.53, 1.14 | 31, 36, 19 | 440, 393, 222 | 285, 218, 151 | 0.07, 0.09, 0.09 | 1.8, 0.5, 0.3 |
| | Primary paused | 0.51 to 0.53 | 1.32 to 1.33 | 1.75, 1.66, 1.59 | 60, 58, 42 | 743, 776, 684 | 570, 570, 537 | 0.47, 0.48, 0.46 | 1.0, 1.7, 0.9 |
| | Primary cut off | 1.01 to 1.08 | 1.32 to 1.97 | 1.79, 3.00, 1.67 | 412, 452, 419 | 805, 1,504, 817 | 638, 1,141, 604 | 0.51, 0.53, 0.47 | 1.1, 2.3, 1.1 |
| Full | None | 3.2, 2.4, 2.0 | 5.7, 4.9, 4.0 | 8.6, 8.9, 7.8 | 2,630, 1,890, 1,520 | 6,821, 6,591, 6,210 | 8,321, 10,200, 11,270 | At most 0.1 | Over 7, over 19, 18.7 |
| | Primary killed | 2.1, 2.9 | 3.9, 5.3 | 7.4, 8.0 | 1,650, 2,450 | 5,823, 6,491 | 8,321, 9,127 | 0.30, 0.44 | 13.7, over 19 |
| | Primary paused | 2.6 | 4.5 | 8.2 | 2,090 | 6,350 | 9,127 | 0.23 | Over 19 |
| | The same, 2.6 s before the storm | 3.4 | 6.7 | 13.8 | 2,910 | 9,931 | 16,640 | 0.71 | Over 22 |
| | Primary cut off | 3.2 | 6.3 | 10.4 | 2,680 | 8,126 | 10,740 | 0.64 | Over 19 |
| | Standby cut off | 2.3 | 4.5 | 9.5 | 1,730 | 6,702 | 11,270 | 0.11 | Over 19 |

No run lost a lock, and a failover of the full close reclaimed 153,000. Under overload, replies that are still queued in the tunnels shorten the time without a lock, so 0.23 s is less than the lease.
Half of the desktops were connected after 6 to 10 s at a quarter, and after 20 to 39 s at full size. The last followed within 1 and 6 s.

| Cores of the primary's 8, in undisturbed storms | Server | Tunnel and other | Idle | Stolen | Server threads in the run queue | MB/s sent |
|---|---|---|---|---|---|---|
| Quarter | 2.3 to 2.7 | 1.7 to 2.0 | 2.6 to 3.5 | 0.5 to 0.9 | 2.0 to 2.9 | 133 to 136 |
| Full | 2.2 to 2.8 | 1.5 to 2.1 | 2.8 to 3.4 | 0.1 to 1.5 | 2.2 to 3.7 | 88 to 148 |

- **The machines wait for the network.** The full storm needs about 540 MB/s from the primary, which sends no more than on the normal day before it. It then retransmits over 3,000 segments a second,
  and durable writes fall from 12,600 a second to between 4,600 and 6,700. The last handoffs are last because they queue behind their clerk's earlier ones: `start_lag` is 96% of the p99.
- The server's threads wait for a CPU as long as they run, although three cores are idle. The likely cause is that its pinned loops cannot avoid the tunnel's threads. Unpinned loops were not tried.
- These runs cannot tell whether the 42 ms of a group on one machine come from its shared cores: the network alone puts a quarter of the close there.
- In two of the nine full runs the primary [counted as slow](../../docs/replication.md#slow-members) and handed over, while the desktops filled their caches. That [was seen before](close-across-machines.md#with-the-striped-stream), and is why one partition hit a standby.
  The fault before the storm was a mistake too: that run's set-up ended late.

## What stands in the way of 2 ms

| Storm on one machine | Server cores | p50, ms | p99 | Runs |
|---|---|---|---|---|
| Bare | 2.4 to 2.5 | 0.27 to 0.28 | 0.55 to 0.68 | 3 |
| Bare, with 33 us of computing for each message in the server | 5.6 | 0.50 | 1.39 | 1 |
| rangefs, at most 0.12 cores stolen | 5.9 to 6.1 | 0.59 to 0.65 | 1.77 to 2.36 | 6 |
| rangefs, 0.4 to 0.5 stolen | 5.9 to 6.2 | 0.70 to 0.76 | 2.8 to 3.5 | 3 |
| Bare, 0.4 to 1.3 stolen | 2.6 to 2.7 | 0.31 to 0.34 | 0.98 to 4.3 | 5 |

1. **The server's cost for each message.** It keeps the loops two thirds busy, and a handoff queues twice behind other connections. The second row shows that this alone takes 1.4 of the 2 ms. It is 2.7 cores of user code,
   [in no single function](../design/server/storm-cpu-time.md). Only fewer or cheaper messages lower it, or loops that share one queue.
2. **The mount and the first handoffs.** In the third row the library's p99 is 1.7 to 2.1 ms and the mount's 2.4 to 3.8. The clerks' first handoffs, which wait for a commit, add 0.1 to 0.3 ms to the total.
3. **The host.** Once it takes half a core, even the bare storm can miss 2 ms. A gain of under 0.5 ms needs a dedicated machine to be seen.

The preemption of loops by background threads is visible in every trace, but removing it gained nothing measurable. Nearer than 2 ms is the mount's limit, which the close reaches at twice its batch jobs.
