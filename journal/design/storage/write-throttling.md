# Writes that outrun the data files

The quarter speed described here was later replaced by [a fixed window](checkpoints-behind-a-backlog.md).

## Problem

The close at ten times the files (200,000 requests over 10 s) stopped all stable writes for 7.9 s,
twice, and its handoff p99 was 14 s. The ordinary close never showed it, because its 120 MiB fit in
the log.

All figures are from a shared virtual machine with journal-less ext4, on which other jobs ran at
times. The closes below have 120,000 files requested over 6 s, and are one run each.

## What the trace showed

Timestamps at each step of a checkpoint confirmed the guess that the log was full, and gave three
reasons why it stayed full for so long.

1. Writeback of the close's 50,000 ranges took 4.2 s, on one thread that was busy in ext4's block
   allocator. Every update is the first write into a hole of a 50 MiB file. ext4 then reserves
   megabytes around the block, for each of 8,000 open files, and searches ever longer for them.
2. A checkpoint freed only the log that preceded its start, but wrote everything that was dirty at
   its end as well.
3. Writers ran at full speed into the limit, and then waited for all of that.

## Changes

| Change | Evidence |
|---|---|
| Up to four writeback threads | 40,000 holes in 40,000 files: 1.68 and 1.85 s with one thread, 0.74 and 0.80 s with four. `syncfs` alone took 1.06 and 1.29 s. |
| The checkpoint takes its cursor after writeback has caught up | Each one now frees nearly the whole log. Not measured by itself. |
| Beyond half of the log, writers advance at a quarter of the speed of writeback | With the two above, 460 writers filling holes: longest update 1,119, 1,541 and 881 ms before, 455 and 326 ms after (a third run aborted; see below). The p99 rose from 20-88 to 77-176 ms, which is the same waiting spread over more writers. |
| One writeback pause per burst of OPENs | Otherwise each checkpoint would start a new pause and a new backlog. Reasoned, not measured. |
| Nothing is applied during the checkpoint's sync, while the write buffer has room | `syncfs` took 756 ms when it had to follow new writes, and 400 ms without. Longest gap between commits 361 ms, then 120 ms. |
| `fallocate` of a small range that follows a hole | It skips the reservation. Called before each write, it took the handoff p99 from 1,037 to 476 ms, and writeback kept up after the first checkpoint. It now runs in writeback; see below. |
| Blocked writers retry 16 at a time | See below. |

The close's handoff p99 was 2.3 s after the first three changes, on a run in which the hypervisor
took five cores. [Performance](../../../docs/performance.md) has the final figures.

## Wrong turns

- **Converging exactly at the limit.** The first version slowed writers to a third, so that writeback
  caught up at three quarters of the log. No room was left for the 0.5 s of `syncfs` and the
  metadata commit. A quarter leaves 43 MiB.
- **Handing that room out made the sync longer**, since `syncfs` wrote the new blocks too. That is
  why applying pauses.
- **Gradual admission woke every blocked writer each time.** All of them retried on the commit
  thread for the sake of the few that fitted. The wait from a delegation's return to its durable
  reply had a median of 31 ms, with log syncs of 0.7 ms.
- **`fallocate` before the write** looked best in isolation: 1.02 and 0.91 s of writeback, against 1.75
  and 1.28 s when the writeback thread calls it. But it moved the allocator onto the one apply thread,
  and into the storm. With 20,000 requests at once the write p99 was 285 to 872 ms, and 33 to 44 ms
  after the call had moved to writeback. The loops' placement changed between those runs too.
- **Unconditional `fallocate`** would fragment files that grow by small appends, which is what the
  reservation is for. Hence the test that the preceding block is a hole. Dense ledgers never take
  this path, and pay one `lseek` per small range.

## Two failures on the way

- `ServesAReplayThatExceedsTheWriteBufferAndWrapsAroundTheLog` failed with the first limit. A store without
  threads has no writeback, so it never earned credit beyond half of the log. The same formula left no
  room after a long replay. The limit now handles both, and the test is unchanged.
- `storage_benchmark` aborted once, on a write error other than `kWouldBlock`. The error was not
  printed. A blocked writer that retries while the store stops gets `kIo`, which fits, so the benchmark
  now ignores a refusal after its end time. That cause is an inference.

## What remains at full size

With 400,000 files, 200,000 requests that arrive over 10 s took 18.2 and 17.5 s, on two machines. The
handoff p99 was 8.1 and 7.8 s, from 14 s, and the longest time without a stable write was 3.0 s in the
second run, from 7.9 s. The smaller closes above had suggested more. A third run, traced, showed:

- Once writeback was the limit, 14,000 to 22,000 updates a second were admitted, of about 27,000 offered.
- Each checkpoint covered 141,000 to 145,000 rows. Its `syncfs` took 0.5 to 1.3 s and its metadata commit
  0.3 s. The 43 MiB of room last about 0.4 s. We assume that `syncfs` is writing the inodes and bitmaps
  of the changed files, which paced writeback never touches.
- From its OPEN to the reply, a handoff took 8.8 ms at the median and 93 ms at p99. The seconds are spent
  before that, because every thread of a clerk is waiting for an earlier write.

Next: start a checkpoint every 64 MiB even when writeback is behind, so that each sync is short; or
append first writes to segment files, which needs a new format version. Dense ledgers allocate no
blocks, but 400,000 of them do not fit on these disks, so that case is not measured.

## An earlier mystery

A 20 s run of durable updates had taken 84 s in all. The rest was the deletion of the data
directory: on a file system mounted with `discard`, removing 40,000 files with three scattered blocks
each took 13 to 15 s, and the time grows with the extents.

## Sequel

Neither next step above was taken: [log-growth.md](log-growth.md) has the reason and the fix.
