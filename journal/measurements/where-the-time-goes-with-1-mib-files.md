# Where the time goes in the close with 1 MiB in each file

The [earlier table](where-the-time-goes.md) is for 256 KiB in each file. This one is for the plain `scripts/close`, at 69e6fc15, before any work on speed.

## Method

Machine A has 32 virtual Intel cores, 125 GiB, ext4 without a journal and Linux 7.3. Machine B has 32 virtual AMD EPYC cores and Linux 6.18.
The server has 10 cores, the mount and its batch jobs 4, and the other clients 18. On A, each server thread's `schedstat` and the disk's counters were sampled
four times a second. Only A's first run was quiet: the hypervisor took 0.06 cores in its storm. The tables are of that run. Its history was clean, as were all others here.

## Phases

The limits are those of the earlier table, and were not measured again. The limit of the populating is 40 GiB, written to the log and to the pool, at the 2.5 GB/s that the disk reached.

| Phase | Limit | 50% finished | 90% | Last | Single requests, p50 / p99, ms | Why the last were last |
|---|---|---|---|---|---|---|
| Populating, which is not timed | 34 s | | | 82 s | | The disk is 80% busy at 1.1 GB/s |
| Normal day, 3 s | Open loop; a write takes 0.17 ms | On schedule | | | Desktop 0.13 / 1.4; write 0.75 / 2.0 | |
| Storm, responsive holders | 1.0003 s; a bare handoff takes 0.27 / 0.6 ms | 0.495 s | 0.898 s | **1.004 s** | **Handoff 0.87 / 8.2**; library 0.80 / 7.6; mount 1.9 / 10.6; desktop 0.16 / 2.9; write 1.05 / 5.2 | They arrived last |
| Storm, all files | 2.95 s: the end of the pauses | 0.502 s | 0.908 s | 2.974 s | | A fault: 1% of the desktops are silent |
| Rest of the close, 4 s | Open loop | On schedule | | | Desktop 0.14 / 1.8; clerk's lock 0.59 / 2.2; batch job's 1.4 / 5.8 | |
| Closing the files; local locking again | Not counted | | | 0.3 s; 1.5 s | Desktop 0.13 / 1.6 | |

## Cores

Each cell has the cores that ran, and after it those that waited for a CPU.

| | Normal day | Storm | The 2 s after it | Rest of the close |
|---|---|---|---|---|
| Event loops: computing and sending | 1.4 / 0.05 | 5.5 to 6.2 / 0.25 | 3.0 / 0.55 | 2.9 / 0.33 |
| Commit and its copy: on disk | 0.47 / 0.01 | 0.44 / 0.14 | 0.42 / 0.06 | 0.44 / 0.06 |
| Apply, checkpoint and writeback | 0.18 / 0 | 0: deferred | 0.6 to 1.0 / 0.1 | 0.29 / 0.03 |
| The disk: MB/s; time busy | 180; 60% | 320; 61% | 350; 67% | 260; 60% |

In the storm's second the server used 6.3 of its 10 cores, the mount 1.9 of 4, and the clients 13.3 of 18. A handoff cost 6.4 messages, 162 us of the server and 298 us of the
clients. A later request cost 9.6 messages and 260 us of the server. In a profile of a slower storm on tmpfs, the loops' 7.0 cores were 2.2 in `send`, 0.55 in `recv` and `epoll_wait`,
0.33 in reads, 0.45 under the log's mutex and 0.9 waiting for it, and 2.5 in no single function.

## The slowest 1%

They come in episodes. In the quiet run, 122 of 193 arrived within 100 ms, during a refill of the heap reserve, and 46 in the storm's last 100 ms, when the burst buffer was full.

On machine B, each run had a new store:

| KiB in each file | Handoff p99, ms | Median handoff of the storm's last 50 ms | Stolen cores in the storm | Server memory, MiB |
|---|---|---|---|---|
| 1,024 | 84.9, 17.6, 6.6 | 11.1, 10.6, 1.9 | 1.15, 1.29, 1.47 | 824, 758, 797 |
| 256 | 4.9, 22.9, 32.7 | 1.5, 2.2, 1.6 | 0.26, 1.38, 1.47 | 596 |

The p99s overlap, so they show no effect of the size. The end of the storm does: with 1 MiB, all handoffs are slow once the deferred writes are applied at full speed.
Each update then copies a block map of up to 256 pointers instead of 64.

## What to work on

1. The step at the end of the burst buffer, and the cost of applying an update.
2. The mount, whose p99 is the highest in nearly every run.
3. CPU time everywhere. With two cores stolen on A, the clients used 15 to 17 of their 18 cores, and the handoff p99 was 70 to 260 ms.
