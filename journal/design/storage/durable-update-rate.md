# The rate of locked durable updates

## Problem

`workloads/durable-updates.toml` had fallen from 65,000-72,000 updates a second to 50,000-53,000, and the server left two
of its eight cores idle. The suspects were durable replies on the event loops, the end of polling, `SCHED_BATCH` for the
store's threads, and the prefetch for the apply thread.

Figures are runs of 6 s on virtual machines with 32 AMD EPYC cores. Commits `54b2447`, `38831e3`, `78a3a13` and `387b789`
(series 1 to 4, each on its own machine) have the switches, and a trace of each thread's running and runnable time. Runs of one variant differ by up to 12%.

## Cause

The write buffer was always full, and the apply thread was running or runnable 95% of the time. So it was the limit, and
its backlog turned the prefetch on, although every block was cached. Eight more threads then read and hashed each index
node a second time, with half a core, while the apply thread scanned 8 MiB of log for each batch.

## Each change by itself

| Series | Variant | Thousand updates/s | Apply thread: running + waiting for a CPU |
|---|---|---|---|
| 1 | As it was | 54, 60 | 0.60 + 0.35 |
| 1 | **Prefetch only after a cold read** | 63, 70 | 0.57 + 0.42 |
| 1 | That, without `SCHED_BATCH` | 67 | 0.58 + 0.41 |
| 1 | That, with **up to 256 recent entries** | 75, and 81 without `SCHED_BATCH` | 0.54 + 0.45 |
| 2 | Both changes | 76, 80 | 0.55 + 0.44 |
| 2 | Blocked writers retry on the loops | 73 | 0.54 + 0.45 |
| 2 | **Batches of 6 MiB**, not 2 (now up to 8) | 84 | 0.54 + 0.46 |
| 2 | **Apply thread at nice -5** (now only while it is behind) | 87, and 93 with retries on the loops | 0.60 + 0.27 |
| 2 | No thread prepares the pool's growth | 81 | 0.54 + 0.45 |
| 3 | Batches and nice value, on a busy host | 71; 70 without the nice value; 86 without preparing | 0.58 + 0.41 |
| 4 | **All that was kept** | 81, 83 | 0.52 + 0.47 |

- **Recent entries.** A merge of 33 scattered pointers rewrites about 20 leaves, so the index was a third of the pool's writes. A
  larger limit for 40,000 files would cost 300 MiB in memory and in each full checkpoint. The files now share a million
  entries, so this helps stores of under 32,000 files, such as the groups of a cluster, and not the full close.
- **Priority.** The apply thread shares a core with a loop or with the commit threads, and got half of it, while each other
  loop was idle a fifth of the time. Those gaps are too short for the load balancer. Two apply threads would need no
  privilege, but every reader of the applied state would have to wait for blocks in flight; that was not built.
- **Preparing pages** pays only if their first use is slow. On five Intel cores, runs with it reached 85,000 and 94,000, and without
  it 91,000 and 102,000. The thread now times every eighth step, and prepares the others only for 128 MiB after a slow one.

## What remains

In series 4 no writer was blocked, and the server used 7.5 of its 8 cores. The loops took 6.5 of them, 78 us for an update's two
round trips, and the store's threads 12 us. Without any store, eight cores would allow 102,000 a second, and eight times
NFS-Ganesha is 104,000. The device wrote 730 MiB/s, of 1,100 to 1,500.
