# Checkpoints behind a backlog of writeback

## Problem

Ten minutes of 40,000 updates a second on the model of 2 TB had a p99 of 6.6 s. Short runs showed two causes in the store itself.

1. A checkpoint ended with `fdatasync`, which writes every dirty block of a pool file. So it began only when the backlog was under 16 MiB. If the
   backlog stayed above that, no checkpoint ran, the log reached its half, and writers got a quarter of the device's speed until the backlog was gone.
   One run completed 39,622 of 40,000 updates a second, filled 356 MiB of log, and had a p99 of 236 ms. Past capacity the dip repeated, because
   idle milliseconds restored the window: 67,000, 13,000, 39,000, 35,000, 31,000, 43,000 and 27,000 updates in consecutive seconds.
2. Batches of writeback grew with the backlog, to two of 2 MiB, which is about 650 requests. A trace of the block layer showed that a commit of over 256 KiB is
   six requests in sequence: the frame, its inode, a flush, and the same for the mark. The inodes are written because this ext4 has no journal.
   The device has one queue, so each of the six waits behind the writeback.

A third cause was [in the model](model-of-dense-files.md), and a fourth [in the server](retries-of-queued-writes.md).

## Options

| Option | Result |
|---|---|
| A gentler slope than a quarter | Not built. The burst that fits is the usable log times one minus the slope, so an even slope leaves no burst |
| `fdatasync` whatever the backlog | Not built. It floods the device's queue, and reports no progress by which to admit writers |
| Keep the backlog in unapplied frames | Not built. It is exact, but takes heap memory in proportion to the log |
| Several pending checkpoints | Not built. It would double the window, but the allocator and the compactor each assume one |
| **Sync only the ranges that precede the checkpoint** | Kept: `4e405990` |

## Design

- One thread writes blocks back in their order of writing. A checkpoint seals the set of written 4 MiB regions, waits until that thread has passed its
  offset, and syncs those regions.
- `sync_file_range` makes nothing durable. `msync(MS_SYNC)` of a shared mapping calls the file system's fsync for a range, and needs no page of it mapped.
  It is used only behind over 8 MiB of later writes, and only in a file that has some of them. Everything else is `fdatasync`, as before.
- Writers may be a fixed window ahead of writeback. The log holds one window that a checkpoint waits for, one that is written meanwhile, and one checkpoint interval for
  the commit: (384 - 64) / 2 = 160 MiB. No clock, slope or allowance remains.
- Checkpoints can now follow each other at once, so a compaction stages three bytes of slices for each byte of checkpoints before the next one. That was not measured by itself.

## Measurements

`storage_benchmark model --files 5000 --records 12800 --uniform --no-reads --clients 3000 --seconds 7`: a closed loop past capacity, on 10 cores of a machine that ran nothing else.
**One run each.** A batch's cost is its bytes and 16 KiB for each request. Waits are in milliseconds.

| Variant | Updates/s | Slowest and fastest second after the first | Update p50; p99; longest | Recovery record p50; p99 | Stolen CPU time, s |
|---|---|---|---|---|---|
| Before | 80,900 | 65,000; 88,000 | 34; 116; 161 | 8.9; 20 | 0.7 |
| Batches of 128 KiB | 68,200 | 56,000; 72,000 | 44; 76; 189 | 2.3; 15 | 0.0 |
| **256 KiB** | 78,500 | 69,000; 81,000 | 38; 61; 74 | 4.0; 13 | 0.1 |
| 512 KiB | 38,400 | 26,000; 53,000 | 70; 175; 199 | 20; 52 | 16.1 |
| 1 MiB | 81,500 | 67,000; 85,000 | 35; 72; 245 | 10.6; 28 | 2.4 |

The short queue halves a recovery record's wait, and the window halves the writers' p99, for 3% of the rate. The row of 512 KiB shows only what the host can do: the same
device carried from 25,000 to 80,000 updates a second within minutes. Runs on the busy machine varied by a factor of two, and in one such pair the old code was the faster: 66,800 against 40,900.

## What it costs

- A burst can be 160 MiB ahead of the device, instead of 208 to 256 MiB.
- In a lasting overload the log holds 200 to 384 MiB, all of which a restart replays.
- About 25 requests or 512 KiB are in flight, whatever the backlog. By calculation, a device that takes 3 ms for a request gets at most 8,000 a second. The old code had 80 in flight in a lasting
  overload. No such device was measured.
- The writeback thread takes about 0.4 us more for each update, for its smaller batches.

## What is not tested

`UnsyncedWritesTest` and `BlockFilesTest` show that the ranges cover every sealed write and that an error of `msync` stops the store. `MemoryDisk` loses the writes after a seal at a power loss.
No real power loss was run behind a backlog, so that `msync` makes a range durable rests on Linux's `mm/msync.c`, and on one trace: on ext4, the call enters `ext4_sync_file`, writes the data and flushes the device.
A model tester ran about 400 restarts behind a backlog, after kills, simulated power losses, failed syncs and full disks, with a shim that intercepts `msync`. None lost a write, and a control that ignores
`msync` failed in its first round. `store/power_loss_behind_backlog` now [does the same](../../bugs/testing/shims-missed-range-syncs.md) in CI.

## Ten minutes at the floor

One run each, on 10 AMD EPYC cores of a quiet machine and its disk, with `--files 40000 --records 12800 --uniform --no-reads --cold --rate 40000`. Both stores have the [corrected model](model-of-dense-files.md).

| | Seconds | Update p50, ms | p99 | Longest | CPU time for each, us | Most log in use, MiB |
|---|---|---|---|---|---|---|
| After (98c1b15a) | 600 | 1.2 | **8.2** | 47 | 34.2 | 98 |
| Before (1a82feb3) | 180 | 1.8 | 10.7 | 26 | 33.9 | 78 |
| The device alone: `pattern` | 180 | 0.42 | 1.2 | 7.3 | | |

The floor, a p99 of 50 ms, is met. **It is not this change that meets it**: the earlier store did too, for three minutes. The 6.6 s of 0.5.0 came from a device that stalled for 1.6 s, and from a model
that did more work for each update; their shares are unknown. 70,000 a second was not run.

## On a busy host

One run of the whole model at 40,000 a second for 45 s, on 10 cores, had a p50 of 44 ms and a p99 of 3.7 s. The hypervisor took 74 s of CPU time from the machine during it and its set-up.
No wait exceeded 50 ms in the first 10 s and the last 11 s. For 11 s between them the store completed 20,000 to 35,000 a second, and it then drained the queue at about 60,000.
`pattern` ran for the next 15 s with 1.6 s stolen, and had a p99 of 3.5 ms. So the host probably caused the slow seconds, but the two runs did not have like conditions, and that is not proven.

While that queue drained, the log stayed at its limit of 384 MiB for most of 10 s, and one second completed only 17,000 updates. The likely cause, not traced, is a compaction: each
slice waits for the state's mutex behind a batch of the saturated apply thread, so the slices between two checkpoints take more than the 64 MiB that the window leaves. Next: encode all those
slices under one acquisition.
