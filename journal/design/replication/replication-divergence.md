# Replicas whose log has forked

## Problem

The primary writes a batch to its own disk while it sends it. When it is paused or cut off, it ends
up a few entries ahead of its successor. The store applied every locally durable entry to the data
files and could not take one back, so such a replica needed a snapshot of every file that differed,
and the first chunk destroyed its copy.

## What was tried

**1. Overwrite whenever necessary.** Seed 207,197 of `GroupScheduleTest` lost everything: an in-sync
standby was being overwritten when the primary lost its disk. One lost disk must be survivable.

**2. Leave the in-sync set first, unless no third member is reachable** (`f22344b`). Seed 103,583 hit
the exception. I called that a second failure and exempted it in the fault injector. That was wrong:
the full simulator then lost all data once in 9,000 schedules, with a plain switchover while the
third member was down. The system itself had reduced the data to one copy. The exemption is gone.

**3. Never overwrite an in-sync replica, and avoid forks** (`caec155`). A claim names the longest
log, and the epoch record is written only once some member can follow it. A group of two is exempt,
since waiting for a third member would never end. This was safe, and unusable. On separate machines
under the close:

| Time | Event |
|---|---|
| 10 s | Power loss on the primary n0. Grants resume after 1.3 s. n0 returns with a fork and starts a snapshot. |
| 21 s | The new primary n1 is paused. n2 takes over, n1 returns with a fork, and may not be overwritten until n0 has caught up. |
| to 125 s | No service. Each further fault restarted n0's snapshot, which needed 38 s for 614 MiB. |

The history had no violation, but two ordinary faults 11 s apart stopped the group. At 2 TB the
window would be hours. On one machine, with small files, the same snapshots took a fraction of a
second and hid the problem.

**4. Rewind** (`1ccdb36`, chosen, on top of 3). Each batch carries the commit position, and a store in
a group applies only committed entries to its data files. A forked replica replays its log up to the
fork and writes a checkpoint there. It keeps its disk ID and every committed entry throughout.

A strict "apply only what is committed" deadlocks: a joining standby may have to append more than
its write buffer before anything can commit, and a snapshot waits for applied entries. So the store
may apply uncommitted entries after durably recording how far it went. Below that position a rewind
is refused and the snapshot remains the fallback.

Not built: a snapshot that starts at the fork and copies only the files that the forked entries
touched. It needs no commit position, but it still destroys the copy, and still copies whole files.

With rewind, the same kind of schedule on the same kind of machines (five faults of the primary, five
switchovers, three faults of standbys and a power loss of all three in 110 s) needed no snapshot. Each
deposed primary was in sync again 1 to 5 s after it returned. A rewind took 0.2 to 3 s, because it
applies and syncs the log since the last checkpoint.

## Catch-up from the log

A member that returned after 3 s of the full close needed 5 s to catch up, and finished only when
the load ended. The primary read one frame per disk read, which is about the rate at which it wrote
them. `read_batch` now reads up to 2 MiB of frames at once.
