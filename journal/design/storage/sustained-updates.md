# Stalls at 70,000 updates a second

## Problem

The model of 2 TB ran for ten minutes at `553196e9`, once: 70,003 updates a second, p50 2.6 ms, p99 524 ms, longest wait 701 ms, write
amplification 2.79, 554 MiB, start 0.79 s. The goal is a p99 of 10 ms and no wait over 100 ms. **It is still missed.**

The benchmark now prints the time in each disk call, and the largest backlogs. They showed no single long stall. Two stages ran close to their
capacity, so a slow second left a queue that took many seconds to drain.

- The checkpoint thread was busy all the time: of 35 s, 26 s in writeback, 4 s in the pool's syncs and 3 s in records. The log filled to 353 MiB, and
  throttled the writers. The thread prepared a batch and then waited for it, and no block was written back during a checkpoint's other steps.
- The apply thread took 11.5 of the 14.3 us that an update may take. On tmpfs the store carried only 84,000 a second.

## Roofline

The device wrote 96,000 random blocks a second, and 3,000 MiB/s in large requests. An update takes 0.78 requests and 10.5 KiB, which is
8.1 us and 2.2 us for the bytes beyond each request's first block. So 70,000 a second use 72% of the device before any of the 1,000 flushes a second, and the ceiling is
below 97,000. A commit of over 256 KiB is four requests in sequence, each behind the queued writeback. A device that is a quarter slower cannot meet the goal with this layout.

## Runs

Virtual machines with 32 AMD EPYC cores, of which the benchmark had 10, and 70,000 updates a second offered. Each row is **one run** of 25 to 60 s, so small differences mean nothing.
The first machine was quiet. Other tenants slowed the second, least in its last row. Commit `7d212b49` has a switch for each change.

| Machine | Variant | Updates/s | p99, ms | Longest | Recovery record's p99 | Apply thread, us | Start, s, and MiB of `metadata` |
|---|---|---|---|---|---|---|---|
| 1 | Before | 65,165 | 2,471 | 2,521 | 18 | 11.6 | 1.33, 394 |
| 1 | Early writes | 68,380 | 937 | 965 | 21 | 9.9 | 1.35, 381 |
| 1 | And huge pages | 69,992 | 16 | 37 | 16 | 8.5 | 0.50, 290 |
| 1, tmpfs, closed loop | Before | 84,015 | | | 6.3 | 11.5 | 1.12, 355 |
| 1, tmpfs, closed loop | Early writes and huge pages | 116,686 | | | 4.4 | 8.1 | 0.88, 404 |
| 2 | Early writes, huge pages and read-ahead | 61,226 | 3,302 | 3,335 | 20 | 11.1 | 1.04 cold, 363 |
| 2 | And two batches in flight, without read-ahead | 61,183 | 3,875 | 5,554 | 22 | 11.9 | 0.75 cold, 328 |
| 2 | All: also writeback during checkpoints | 67,109 | 2,703 | 2,731 | 17 | 11.6 | 2.34 cold, 769 |
| 2 | All, with batches of 128 KiB | 69,990 | 23 | 35 | 18 | 9.6 | 1.06 cold, 448 |

| Change | Own gain |
|---|---|
| **Early writes:** a second thread copies each 128 blocks to the page cache while the apply thread prepares the next | 1.7 us of the apply thread, for 0.8 us more in all |
| **Huge pages** for the heap that a start allocates | 1.4 us of the apply thread, and a quarter to a half of a start's time for each MiB. Machine 1 had them by `thp:always` |
| **Writeback during checkpoints and compactions** | 10% of the saturated rate, confounded with the machine's noise |
| **Two batches in flight** | None by itself. It is kept because the previous change was measured only with it |
| **Read-ahead** of checkpoint records | None shown: 2.4 to 3.0 ms for each MiB with it, and 2.3 without |
| Batches of 128 KiB | Not adopted: the run had the quietest minute, and its log still filled to 384 MiB |

Past capacity, recovery records waited for at most 41 ms while updates waited for seconds, and every second completed at least 44,000 updates.

## What failed

- **Extent hooks** that mark each of jemalloc's mappings for huge pages (`93157221`) deadlocked the benchmark. The thread waited for a mutex that it held, below the default
  merge hook. Apparently that initializes the thread's cache, and so allocates, if the thread's first call is a `free`.
- **A fixed mapping of 768 MiB** would have taken most of a data limit of 1 GiB. Its size now follows `metadata`.
- Overlapping whole batches outside the state's mutex was not built. It would make versions with unwritten blocks, which today only a failed write leaves, the usual case.

## The start after 365 snapshots

The 3.7 s were of a busy machine, but the regression is real. On machine 2, cold, just after the snapshots, 0.4.0 took 1.14 and 0.72 s for 201 and 140 MiB. This version took 1.11 and 1.64 s for
277 and 298 MiB, and 1.45 s for 271 MiB without huge pages. Machine 1 took 1.35 s for 256 MiB before the changes. The file holds the old versions that the archiver has not reached, since
the benchmark takes 365 snapshots within seconds. The following 4 s at 70,000 updates a second had a p99 of 1,036 and 612 ms in 0.4.0, and 231 and 413 ms now.

## The close on an aged pool

One full `close-aged` completed on machine 2: handoff p50 1.11 ms and p99 8.9 ms, desktops' p99 2.9 ms, durable write p99 5.5 ms. The only quiet close on a new
pool had 1.06, 4.9, 5.5 and 10.5 ms. That is 1.05 times at the median and 1.8 times at the p99, against a goal of 1.5, from one pair. Two more closes lost 2.4 and 12.8 cores
to the hypervisor (p99 77 and 486 ms), and two more aged ones exceeded a timeout of 170 s while the host was that busy.

## Next

- Under overload, a compaction gets only about five slices for each checkpoint. By calculation it then stages so many checkpoints that the next one is due at once, which would explain the 769 MiB.
  Stage slices until they are four times the staged checkpoints.
- Encode an old version as a reference to the current one. That would shorten the start after snapshots.
- Allocate only runs of two or more free blocks: by calculation 0.47 requests for a data block at best, instead of 0.63.
