# Where the close's time goes

## Questions

1. On one machine with 32 cores and no other work: how far is the close from the hardware's limit, and why are the slowest 1% of the handoffs slow?
2. At which load does it break, and why?
3. Does a group of three on separate machines carry the full close, and does a failover then keep its bounds?

## Method

The build is d76fb8c7, on a virtual machine with 32 AMD EPYC cores, 64 GiB, ext4 and Linux 7.3 with a tick of 4 ms. The close is the full one: 3,000 desktops, 40,000 files, 400 clerks and
60 batch jobs, on 10, 4 and 18 cores. Each file has 256 KiB, because the disk cannot hold the usual 1 MiB. Every history was clean, with 12.8 million holds.

Three plain runs give the times. The hypervisor took 0.4 to 0.5 cores in their storms. The first populated the store, and the others restarted on it. The generator had a patch that logs when each process
ends a phase. `schedstat`, `/proc/stat`, PSI and `diskstats` were sampled twice a second. One more run had `perf record` with kernel stacks. Two had a trace of the scheduler and of each RPC record's `send` and `recv`.

The limits were measured on the same machine:

| Limit | How | Result |
|---|---|---|
| An idle round trip; a synced write of 4 KiB | `rangefs-load roofline` | 0.066 ms; 0.105 ms |
| Exchanges of ten loops with 460 clients | The same | 721,000 a second |
| The bare storm | 3,460 processes with the close's timers, message sizes and 95,000 exchanges a second, and eight loops that only forward the messages of a handoff | p50 0.27 to 0.28 ms, p99 0.55 to 0.68 ms, 2.4 to 2.5 cores, in three quiet runs |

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

Means in microseconds, from the two traces. Tracing raised the library's p99 to 5.2 and 2.7 ms. Each stage is divided by the state of the thread that ends it.

| | Middle tenth | Slowest 1%, first trace | Second trace |
|---|---|---|---|
| The clerk's and the desktop's own work | 170 to 180 | 260 | 210 |
| They wait for a timer, a wake-up or their CPU | 200 to 240 | 3,800 | 830 |
| The server's loop runs, in the two stages that send | 70 to 80 | 1,200 | 510 |
| The loop serves other requests before it reads this one, twice | 210 to 270 | 1,410 | 1,030 |
| The loop waits for its CPU | 30 to 40 | 450 | 410 |
| The loop sleeps, mostly for a mutex | 10 | 1,190 | 790 |
| Total | 690 to 810 | 8,300 | 3,770 |

The slowest 1% are not spread over the second: 80 to 90% of them fall into three or four windows of 50 ms. In those windows a background thread shares a CPU with an event loop, and the kernel gives it turns of up to one tick.

- From 380 to 460 ms it is the thread that refills the [heap reserve](../design/server/heap-reserve.md). It holds back only above 6 of 10 cores, which is just what the storm uses.
- From 835 ms on it is the apply thread, because the storm's 150 MiB have filled the 128 MiB in which a [burst stays](../design/storage/peaks-of-load.md).
- Once or twice in each trace, all loops then stop for 3 to 4 ms behind the preempted one, which must have held a mutex. That explains the sleeping loops, and the queues that follow.
- In the first trace the kernel's `kdamond` thread, which this virtual machine runs and which cannot be preempted, took 1,740 us of the clients' 3,800.

The mount has 13% of the handoffs, and 32 and 71% of the slowest. Its handoff is five FUSE requests in turn, so it meets a stall more often. Its slowest were in the same windows.
