# A log that grows with the store

## Problem

At ten times the files, the close's 200,000 requests arrive over 10 s and took 17 s, with a handoff
p99 of 8 s. [write-throttling.md](write-throttling.md) had traced that to writeback and checkpoints, and
proposed shorter checkpoints or segment files.

## What the profile showed

One close at five times the files (p99 2.2 s), with the device's counters and a profile of all CPUs:

- The device was not the limit. At 35,000 writes a second, a write took 0.3 to 0.4 ms and a flush 0.2 ms.
- Writeback was CPU: 2.0 cores in our threads and 0.7 in the kernel's workers, about 75 us a block, mostly
  ext4's allocator and extent conversion.
- The handoffs alone take about 8 of the server's 10 cores.

So no schedule of checkpoints could have helped much: the sum does not fit. The ordinary close is
fast only because its 120 MiB fit in the log, and writeback runs afterwards. We had scaled the files,
the locks and the requests by ten, and left the buffer as it was.

## Options

| Option | Verdict |
|---|---|
| Checkpoint every 64 MiB, in parallel with writeback | Shortens the stops, and keeps 2.7 cores of work inside the storm. Not built. |
| Append first writes to segment files | Also defers the work, with a second index, a new format and a garbage collector. Not built. |
| A 4 GiB log for every store | Eight times the space and initialization, and a longer worst restart, for stores that do not need it. Existing stores would not get it. |
| **Double the log while it has less than 8 KiB per file** | Built. |

Writeback pauses for three eighths of the log, which is then at least 3 KiB per file. A close logs
about 6 KiB for every second file. The close's 40,000 files stay at 512 MiB, and 400,000 get 4 GiB.

The first run at ten times the files handed everything over in 10.01 s, with a p99 of 26 ms. The
longest time without a stable write was 0.07 s, from 3.0 s. The only other change in that commit
(`d7e6339`) is that applying now resumes after the checkpoint's `syncfs`, and not after its metadata
commit. That one was not measured by itself.

## Changing the size of a live ring

A frame is at its offset modulo the size, so a new size moves it. The first design copied the old ring
into the new one, under a mutex that would have delayed commits. But a checkpoint discards everything
before it anyway:

1. Allocate and zero the new part. Zeroing also erases the frames of an interrupted earlier growth.
2. From one frame on, write each frame at both locations. The new size is a multiple of the old, so the
   two locations are equal, or the second is in the new part.
3. The next checkpoint after that frame records the new size, in the field that the format already has.

A crash before step 3 replays with the old size and one after it with the new. Nothing waits, and the
format version is unchanged. Frames from before step 2 stay readable for standbys and backups, through
a small map from offset to size. That map is not stored, so a standby that lags across both a growth
and a restart of its primary may need a snapshot.

## Costs and limits

- A restart at the end of a large close replays more: up to three quarters of the log.
- The deferred writeback still has to run. A burst that is longer than the log is throttled as before.
- The log never shrinks. It does not grow beyond `max_log_size_mib`, or by more than a quarter of the free space.

## Checks

Three alternating pairs at ten times the files gave p99s of 980, 12 and 30 ms, against 5.9, 7.6 and 4.9 s. In
the 980 ms run the hypervisor took 8.5 cores. [Performance](../../../docs/performance.md) has a second set.

A review by another model killed servers under load 28 times, 14 of them during a growth, and ran 6,000
simulator schedules with growth switched on. No acknowledged change was lost. Removing the second write of
a frame fails three tests. Removing the zeroing fails none, and no case was found that needs it for
correctness; it stays because a first write to an allocated block makes a commit slower.
