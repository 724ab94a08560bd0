# The log's mutex and cache misses in the storm

## Problem

The storm took 7.2 of the server's ten cores, against a required 6 and a goal of 4.5. [Earlier profiles](storm-cpu-time.md) were of small closes, and found no function with 3%.
A profile of the full close does: **waiting for the log's mutex was 0.8 of the loops' 7.0 cores.** Three loops hardly collide, but nine do.
The storm takes that mutex about 95,000 times: for each write, and for three recovery rows of each handoff. It was held for over half of the time, 8 us for a write and 2.5 us for a row.

Most of that was cache misses. On this machine a dependent load from 256 MiB takes 330 to 350 ns, with or without huge pages.

## Method

Full closes of 7 s on 32 shared Intel Ice Lake cores, with 256 KiB in each file on tmpfs, unless a row says otherwise. `perf record -g` sampled the server's ten cores, and the figures are of the storm's second.
The host's speed varies by 10% between runs, which is more than most single changes gain. So a change's own gain is the fall of the samples in the functions that it affects, divided by those in `send` without
its wake-up, which is about one core and depends on no change. The changes were built in five batches, not one by one. The gain in waiting could therefore not be divided within a batch.

## Where the loops' time goes

| Cores | Before: 69e6fc15, 3 runs | After: 3135cc65, 2 runs | On ext4 with 1 MiB, before | After 3a08b559 | Can the server avoid it? |
|---|---|---|---|---|---|
| Waking the client, in `send` | 1.05 to 1.10 | 1.10, 1.12 | 1.04 | 1.12 | No |
| The rest of `send` | 1.06 to 1.11 | 0.95, 1.02 | 1.13 | 1.15 | Only with fewer messages |
| `recv` and `epoll_wait` | 0.46 to 0.49 | 0.43, 0.43 | 0.51 | 0.48 | Only with fewer messages |
| Reading records and their index nodes | 0.43 to 0.45 | 0.34, 0.38 | 0.50 | 0.46 | With a cache of nodes; but the storm reads each node once |
| **Waiting for the log's mutex** | **0.75 to 0.86** | **0.35, 0.37** | 0.71 | 0.42 | With several logs |
| Logging writes and rows | 0.46 to 0.49 | 0.34, 0.39 | 0.49 | 0.44 | In part |
| The allocator | 0.22 to 0.24 | 0.14, 0.17 | 0.23 | 0.23 | In part |
| Other user code, and waking the commit thread | 2.34 to 2.45 | 1.92, 2.10 | 2.50 | 2.18 | In part |
| **Loops** | **6.81, 7.03, 7.11** | **5.59, 5.97** | 7.12 | 6.47 | |
| The whole server, with the profiler | 7.70, 8.08, 8.07 | 6.69, 7.14 | 7.73 | 7.25 | |

The two later runs were on a somewhat faster host, as their `send` shows. Relative to that, the loops take 9 to 10% less.

## On a quiet machine

69e6fc15 and 08509d3a, which lacks the last change, ran alternately on 32 AMD EPYC cores, with 256 KiB in each file on a disk and no profiler. At most 0.11 cores were stolen, and every history was clean. Waits are in ms.

| | Before | After |
|---|---|---|
| Ten cores: the server's cores in the storm | 6.90, 7.03, 7.38 | 6.62, 6.77, 6.97 |
| Handoff p50 | 1.01, 1.08, 1.31 | 0.94, 1.03, 1.10 |
| Handoff p99 | 3.5, 3.7, 4.6 | 3.3, **8.9**, 3.7 |
| Five cores: handoff p50 | 59, 39, 35 | 17, 20, 16 |
| Handoff p99 | 222, 131, 125 | 80, 112, 80 |
| Desktops' p99 | 226, 130, 109 | 50, 84, 52 |
| Thousands of lock pairs a second, on eight cores | 154, 158, 151 | 161, 158, 151 |
| Thousands of locked durable updates a second | 78, 82, 78 | 84, 77, 78 |

The gain is 4 to 6% there. **Both 6 cores and a p99 of 10 ms on five cores are missed**: five cores are still saturated for the whole storm.

## Each change by itself

| Change | Commit | Cores before | After |
|---|---|---|---|
| A file's buffered extents are in its inode, not in one B-tree for a 256th of all files | 6090f279 | 0.10 to 0.11 | 0.01 to 0.02 |
| A write or a row loads the rows that it needs before it takes the mutex | 4ba1013a | About 0.08 under the mutex | 0.06 to 0.09 outside it |
| Those two: the wait for the mutex | | 0.71 | 0.42; on tmpfs 0.46 |
| The new holder of the mutex prefetches the log's fields and its output together | 3135cc65 | Wait 0.46; appending 0.20 (one run) | 0.35, 0.37; 0.18, 0.19 |
| The file table lists the files with waits, so the sample of each second does not lock all 40,000 | 2d6d3716 | 0.03 in a second with a scan | Not visible |
| A compound's memory is freed by the loop that ends it, not with its timer; the connection caches its access to the root | 33ea3442 | 0.08 to 0.09 | 0.05 to 0.06 |
| Idle loops poll a flag that rarely changes, not the counter beside each other loop's mutex | 6fd77893 | 0.25 to 0.28 (0.23 to 0.25 in the unchanged server, whose loops were idle less often) | 0.22 to 0.24 |
| Output buffers are freed after each write, because the allocator's latest block is in the cache | ff693f46 | 0.10 to 0.12 | 0.08 to 0.09 |
| Huge pages for jemalloc's metadata. It reads a new page before it writes it, and the second fault flushed the TLBs of all loops | 5c0154f6 | 0.21 to 0.23, with the faults | 0.18 |

The last one costs every `rangefs` process 3.4 MiB, and the first costs each file 24 bytes.

## Dropped

- **No narrowing of the reclaim bounds at the first lock of a delegated file** (7dead4cd). It saves one of a handoff's three rows, which was 0.12 cores with its wait, before the other changes.
  But the whole file would stay in the opener's bounds until its unlock. A crash of the server's host in the storm would then block several times as many of the batch jobs' files for a lease.
- **Prefetching the slot together with the control bytes** in the store's hash tables (a5c95a45): 0.14 to 0.19 cores with it, and 0.15 to 0.20 without. The wrong guess was that two of the three misses would overlap.

Not built:

- A spin that reads the mutex before it tries to take it. The mutex has its own cache line, and the time for which it is held explains the wait.
- Hashing a write outside the mutex. Each mutation's checksum is seeded with the previous one, so that needs a new format. It is 0.6 us of each write.
- Link-time optimization, which gained [2% or nothing](server-roofline.md) twice. The hottest instructions are loads of a file's or a client's state.

## What stands in the way of 4.5 cores

The kernel's work for the messages is 2.5 cores, the reads are 0.4 and the store's threads 0.3 to 0.6. That leaves 1.0 to 1.3 for what now takes 2.9.
No function of that has 0.15 cores: the largest are the searches for a file in three tables, with three or four dependent misses each. The goal needs fewer messages and rows for each handoff.
