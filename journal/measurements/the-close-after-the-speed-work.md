# The close after the work on speed

ce8be27b against 0.5.0, each with its own generator, on 32 virtual AMD EPYC cores with Linux 6.18 and 1 MiB in each file. Three rounds, in the order old and new, new and old, old and new.
Each run on a new store was followed by one on that store, and by a shortened one with 120 batch jobs. Every history was clean. Waits are in ms, in run order.
An asterisk marks a storm from which the hypervisor took over 1.2 cores. [The table before](where-the-time-goes-with-1-mib-files.md) has the limits.

## The runs

| | 0.5.0 | ce8be27b |
|---|---|---|
| **A new store, as in `scripts/close`: handoff p99** | 15.7, 7.4*, 14.0* | **240, 194\*, 6.6** |
| Handoff p50 | 1.6, 1.6*, 2.1* | 1.8, 37*, 1.1 |
| Desktops' p99, worst phase | 4.5, 9.4*, 8.1* | 352, 176*, 11.0 |
| Durable write in the storm, p50 | 1.8, 2.5*, 3.4* | 71, 57*, 2.2 |
| Its p99 | 8.9, 8.4*, 12.1* | 226, 126*, 25 |
| Server memory, MiB | 803, 738, 809 | 445, 430, 407 |
| **That store again: handoff p99** | 3.6, 4.9*, 23.5* | **3.0, 8.5\*, 3.8** |
| Handoff p50 | 1.18, 1.36*, 3.5* | 0.96, 2.05*, 1.09 |
| Library p99; mount p99 | 3.1, 3.7*, 14.8*; 5.9, 7.7*, 33* | 2.8, 6.9*, 3.1; 4.6, 11.8*, 16.1 |
| Desktops' p99, worst phase | 2.9, 4.1*, 13.6* | 3.0, 7.9*, 2.9 |
| Server cores in the storm | 7.21, 7.19*, 6.77* | 7.10, 7.42*, 7.35 |
| Server memory, MiB | 591, 597, 584 | 405, 406, 406 |
| **120 batch jobs: handoff p99** | 149, 109, 256* | **87, 83\*, 89** |
| Library p99 | 6.6, 3.0, 21* | 2.4, 4.4*, 3.0 |
| **One mount: updates a second** | 13,428, 12,273, 12,284 | Lost by a script's fault, 13,983, 13,662 |

240 batch jobs, five server cores and 256 KiB were not run on this commit.

## The table

For the quiet runs of ce8be27b.

| Storm | Limit | 50% finished | 90% | Last | Handoff p50 / p99 | Server, mount and client cores | Why the last were last |
|---|---|---|---|---|---|---|---|
| The store again, two runs | 1.0003 s; 0.27 / 0.6 ms | 0.501, 0.502 s | 0.899, 0.900 s | 1.003, 1.005 s | 0.96 / 3.0, 1.09 / 3.8 | 7.1 to 7.4 of 10, 1.8 to 1.9 of 4, 12.8 to 13.4 of 18 | They arrived last |
| A new store, the fast run | The same | 0.491 s | 0.897 s | 1.002 s | 1.13 / 6.6 | 7.3, 1.8, 13.8 | The same |
| A new store, the slow run | The same | 0.506 s | 0.937 s | 1.426 s | 1.8 / 240 | 6.6, 1.6, 13.2 | Probably behind their clerk's earlier writes, which took 71 ms at the median |

A handoff costs 6.3 messages, 210 to 217 us of the server, 48 us of the mount and 305 to 321 us of the clients. With 0.5.0 it was 6.3, 204, 50 and 344 in the one quiet run.

## Why four times the data cost so much

**It is mostly the run that populates the store, not the size.** On one store with 1 MiB files, that run had 60.9 ms, and the next four of the same build 3.7 to 4.2. With 256 KiB it was 21 ms, and then 3.5 to 4.6.
The timed work of such a run follows 80 GB of writes within seconds, and its pool still grows.

**Wrong guess:** that the first touches of memory are the cause. In a profile, page faults took 0.7 cores on a new store and 0.6 on a used one. Most are the generator's own: its clients are forked, and copy their parent's heap as they allocate.

## A possible regression on a new store

Five runs on a new store lacked the [burst buffer](../design/storage/no-burst-buffer.md), and three of them had a median write of 11 to 71 ms. None of the eight with the buffer exceeded 3.5 ms.
The trial that removed the buffer ran only on a used store, which was a mistake.

The likely mechanism is the disk. With writeback, the storm writes about 450 MB/s instead of 320. In the two slow runs that were sampled, the disk was over 80% busy at 260 to 390 MB/s, where other runs reached 450 at 60%.
The slow quiet run was already slow before its storm, with a desktops' p99 of 5.2 ms. The [new writeback](../design/storage/checkpoints-behind-a-backlog.md) was not separated from the buffer's removal.

**It did not recur in three more runs**, of 849d3814. They alternated with a trial in which writeback waits during a burst until three quarters of its window are used. Each had a new store.

| | Handoff p99 | Desktops' p99 | Durable write, p50 |
|---|---|---|---|
| 849d3814 | 13.0, 3.3, 41.8* | 3.5, 2.5, 19.9* | 1.5, 1.3, 4.1* |
| Writeback waits | 3.6, 3.4, 89.9* | 3.2, 3.0, 35.7* | 1.4, 1.5, 9.4* |

No run had a slow disk, so they cannot show whether waiting helps then, and the trial was not kept. [Later runs on a limited disk](../bugs/storage/writeback-delayed-commits-on-a-slow-disk.md) found the cause.

## What stands in the way

| Floor | Result | Obstacle |
|---|---|---|
| A new store within 1.5 times a small one | Missed | The section above |
| 120 batch jobs: 20 ms | 83 to 89 | [The mount's loop](../design/mount/helpers-read-ahead.md#what-stands-in-the-way) is saturated, with a flat profile. The library's p99 stays at 2.4 to 4.4 |
| One mount: 18,000 updates a second | 13,700 to 14,000 | The same: ten kernel requests for each update |
| 40,000 updates a second with 50 ms | [Met: 8.2 ms](../design/storage/checkpoints-behind-a-backlog.md#ten-minutes-at-the-floor) | |
| 6 server cores | 7.1 to 7.4 | [The kernel's work for the messages](../design/server/log-mutex-and-cache-misses.md) is 2.5 cores, and no other function has 0.15. The loops saved 0.3 to 0.4 cores, and applying within the storm took as much |
| A paused standby: the goal of 60 ms | [Met: 8 to 43 ms](../design/replication/paused-standby.md#gain) | |
