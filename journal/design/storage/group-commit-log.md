# One log with group commit

## Problem

Every stable write and every first OPEN of a file waits for the disk. The close needs 20,000 such
OPENs in a second, and the target for durable updates is four times NFS-Ganesha's 9,000/s.

All figures are from AMD EPYC virtual machines with journal-less ext4 on a virtio disk, measured with
`storage_benchmark`.

## Roofline

Sequential direct writes, each followed by `fdatasync`:

| Write | Over preallocated blocks | Over written blocks |
|---|---|---|
| 4 KiB | 0.40 ms | 0.18 ms |
| 256 KiB | 0.47 ms, 529 MiB/s | 0.26 ms, 956 MiB/s |

A first write to a preallocated block also syncs the extent tree, so the log is filled with zeros
when it is created. By itself that lowered the p99 commit from 15, 149 and 20 ms to 8, 14 and 12 ms
(three machines; 20,000 updates/s on new sparse files).

An update takes 4.3 KiB of log, so the log could carry about 220,000 updates/s. The real limit is
elsewhere: each record must reach its data file too. Scattered 4 KiB writeback ran at about 90,000
blocks/s over allocated blocks, and at about 20,000 into holes.

## Log against direct `fdatasync`

The alternative writes each record in place and syncs its file, with one thread per writer. It is
the `direct` subcommand of the benchmark, and stays there as the reference. 20,000 files, 2.4 GiB of
data, skewed; 8 cores; three alternating runs; the log's runs include 11 or 12 checkpoints.

| Design | Updates/s | p99 |
|---|---|---|
| Log, 460 writers | 84,359 / 95,120 / 89,894 | 11.7 / 10.4 / 11.1 ms |
| Direct, 460 writers | 18,221 / 22,781 / 15,463 | 91 / 73 / 99 ms |
| Direct, 64 writers | 28,739 / 28,783 / 27,872 | 3.3 / 5.0 / 3.6 ms |

The log is three times the best direct setting and is at the writeback limit. Its cost: at that
limit 0.1% of the updates wait 0.2 s for a checkpoint. The direct figures flatter that design, since
they persist no attribute and no recovery record.

## Decisions in the format

- **Operations are blind.** Put a row, erase a row, write, set a length. One function applies them to
  memory for callers, replay, standbys and loading. Because replaying from any earlier point gives
  the same result, data files may be ahead of the checkpoint, and a snapshot needs no lock.
- **The checkpoint is built from the log**, not from memory, so it never holds the mutation mutex.
- **One frame is in flight at a time.** A valid frame after a damaged one then proves corruption.
  Overlapping syncs would shorten the wait by at most half a sync (0.1 ms) and lose that proof; they
  were not built. An empty frame when idle extends the proof to the last frame.
- **The hash chain is per mutation**, so a standby can group its syncs differently, and a position
  with its hash identifies a history.
- **The change attribute is the log position**, with a new epoch at each start.

## Restart

The first version kept replayed frames on the heap, which was bounded only by the log. With the log
at 512 MiB, frames beyond the first 32 MiB refer to a mapping. Recycling the 4 MiB read buffers, in
place of faulting in new ones, took the replay of 390 MiB from 821 and 716 ms to 483 and 518 ms (a
loaded machine, alternating).

## The mutation mutex

A profile of 60,000 opens/s showed 13.5% of the server's CPU in futex calls on this mutex. Callers
now spin for up to 10 us. The gain is unproven: on a loaded machine the rates were 46,300 / 37,100 /
39,200 without and 39,600 / 37,900 / 43,000 with it. Commit `9147a38` has both variants.

## Faults

- A failed sync is final, because a retry can succeed after the kernel has dropped the data. The
  first version refused mutations from the moment of failure, and a test saw a client get EIO in the
  instant before the process exited. Mutations are now accepted, and never acknowledged, until the
  failure handler returns.
- On a full disk, a deletion that would free space is queued behind the acknowledged writes that
  cannot be applied. The reserve file breaks that cycle.
- Power loss on virtual machines: 18 cuts under 32 writers lost none of 425,661 acknowledged changes.
  The first negative control, which suppressed `syncfs`, also lost nothing: early writeback and LMDB's
  sync had done its work. With `sync_file_range` suppressed too, one cut damaged 2,042 files. Those
  machines keep direct writes without a flush, so only the in-memory disk tests the log's `fdatasync`.

## Sustained, through the server

Three attempts to run rangefs and NFS-Ganesha alternately for 20 s each exceeded the 105 s that we
allowed, and gave no figure. We suspected that updates stall once the log has wrapped. They do not:
rangefs alone made 30,000 to 46,000 updates in every second of a 20 s run, 40,200 on average. That
whole run took 84 s, of which about 7 s was the audit; we did not find out where the rest went.
