# A close needed more disk bandwidth than with 0.5.0 (81.1)

It showed in the project's own benchmark runs, and was never released.

## Question

Two of six closes on a new store had a handoff p99 of about 200 ms after the [burst buffer](../../design/storage/no-burst-buffer.md) was removed. Does the store do worse than 0.5.0 on a disk of limited
bandwidth or requests a second, and why? The development machine is shared, so this needs one separate machine of 32 cores with a limited disk.

## Cause

Each logged byte reaches the device three times: in its frame, in the [frame's copy](../../design/storage/one-sync-commit.md), and in the pool. 0.5.0 postponed the third during a burst, so its storm wrote about 320 MiB/s.
Without that buffer the storm wrote 450. A disk with a quota between the two uses up each period's share early, and then stops every commit until the next period.

## Options

Commit c647f86b has the first two. These runs had a lighter storm, so that the CPU was not the limit: 3,000 handoffs and about 39,000 updates a second for 1.1 s, on used stores with 128 KiB in each file. Linux's `blkio` controller, whose period is 100 ms,
limited writes to 270 MiB/s. Each cell is the p99 of a durable write in the storm, in ms. An asterisk marks a run from which the hypervisor took over 1.2 cores.

| Variant | Runs | Remark |
|---|---|---|
| 0.5.0 | 7.6\*, 2.6 | |
| Before | 61, 65 | |
| Writeback waits during a burst, and catches up over 4 s | 34\*, 6.8 | Its window of 160 MiB barely holds a storm. Checkpoints, and so free space, would wait for a timer |
| No frame over 32 KiB has a copy | 5.0, 4.5 | On a disk with slow flushes, an ordinary day would take two syncs for each commit (not measured) |
| Both | 4.2 | |

## Fix

The fourth row, but only during a burst. A frame over 32 KiB then gets a mark instead of a copy, as one over 256 KiB always has, so nothing changes for recovery. The storm writes two bytes for each one again, and
unlike 0.5.0 leaves no backlog: the second after it writes 250 MiB/s instead of 380. Writeback already counts a request as 16 KiB, and a mark takes two, which gives that size.

## Result

The full storm, each run on a new store with 128 KiB in each file and ended after 10 s, on 32 AMD EPYC cores. Three rounds in rotating order; commit b006d598 has the script. The limit also applied while the store was populated.
Every history was clean.

| Disk | Version | Handoff p99 | Desktops' p99 in the storm | Durable write, p50 | Its p99 |
|---|---|---|---|---|---|
| 350 MiB/s | 0.5.0 | 4.9, 243\*, 3.1 | 2.6, 168\*, 2.5 | 1.4, 36\*, 1.3 | 6.6, 105\*, 2.9 |
| | Before | 11.2, 10.2, 47\* | 33, 36, 22\* | 2.1, 2.2, 10.5\* | 65, 63, 26\* |
| | **After** | 5.3, 3.2, 40\* | 4.5, 3.4, 16\* | 2.5, 1.8, 6.6\* | 6.0, 5.2, 24\* |
| Not limited | 0.5.0 | 4.1, 3.5, 3.1 | 2.8, 2.9, 2.5 | 1.4, 1.4, 1.3 | 3.8, 3.8, 3.0 |
| | Before | 3.8, 3.4, 4.0 | 3.3, 2.9, 3.7 | 1.6, 1.5, 1.7 | 4.2, 3.7, 4.7 |
| | **After** | 5.7, 11.8\*, 3.1 | 5.0, 8.9\*, 3.5 | 2.6, 3.9\*, 2.0 | 6.8, 11.5\*, 4.7 |

**Cost.** On a fast disk, a write in the storm takes about 0.3 ms longer at the median in the quietest runs, and up to 1 ms in the others. The desktops' p99 stays about 1 ms above that of 0.5.0.

**What is not shown.** No quiet run here reached 200 ms. One of the two original runs had lost 5.7 cores to the hypervisor, and here that alone gave 0.5.0 a p99 of 243 ms. The other was quiet, and its disk was not sampled, so this cause is
inferred for it. Below about 320 MiB/s, the storm exceeds the disk with either version.

**Wrong guess:** that the new writeback suffers from a limit on requests. At 6,000 a second, on the lighter storm, every version stalls, because commits follow each other at once and use up the quota. 0.5.0 was the worst, with a handoff p99
of 539\*, 1,958 and 3,302 ms, against 92, 92\* and 456 before the fix, and 176, 96 and 98 with the fourth row.

**Test.** `BurstTest.OnlySmallFramesAreCopied`. The latency itself needs a quiet machine and a limited disk, and has no case.

**Afterwards.** One of three [full closes with this fix](../../measurements/the-close-after-the-fix-of-81-1.md) was still slow, before its storm too, so 81.1 stays open for another cause.
A model tester also counted a cost: of 142 damaged last frames in a burst, the 24 with a copy were restored, and for the 118 with only a mark the server refused to start.
