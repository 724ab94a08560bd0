# Reclaim bounds

**Problem.** A recovery record said only that a client had a file open, so after a restart the server had to assume that it held every byte.
The batch jobs' mount runs on the primary's machine and fails with it. The files that its jobs had open, up to 2,600 in the close, then stopped
for a lease, and with them their desktops, whose operations are serial. A stopped client without any lock did the same in a planned switchover (fault 12.11).

**Rule.** The record of each (client, file) has an upper bound of what the client can hold. It widens before a grant is reported, and shrinks
after a release. Every prefix of the log is therefore wide enough. `spec/bounds.pml` holds in 212,038 states, and fails without each of six safeguards.

**Roofline.** A grant outside the durable bounds needs one commit, because a client that was told of a lock may be absent after the crash. No
lease can replace that commit: a paused client keeps believing in its lock. So the design chooses only *when* to be wide.

## Options

| Case | Options | Choice |
|---|---|---|
| First open | Empty bounds; the first lock's range; the whole file, narrowed by the first lock | The whole file. A mount sends OPEN and LOCK apart, so the other two add a commit to its handoff and to each open, lock, update and close. The row is also the previous format's, so no store needs a conversion. The price is a window of one round trip, or 100 ms without a lock, in which a crash blocks the file. |
| Shrinking | On a timer; with the record's write; at each unlock | At each unlock, without a sync. One stale popular record stalls a desktop for a lease, so the window matters more than one row. The write precedes the unlock by a sync, so it cannot carry the release. |
| Range holders | Exact extents; the whole file | The whole file. Exact extents cost a row for each handoff and recall, and a commit for each hole that is filled again, to free only the holes. A switchover frees those of silent holders. |
| A desktop's server locks on a popular file | Exact; the whole file while it keeps locking | The whole file. A desktop that has lost its ranges would otherwise wait for a commit in each lock. |
| Closed loops | Over 100 widenings a second on one file; the process's own pauses | The pauses. A loop that waits for 10 ms commits never reaches 100 a second, and neither does a loop over 8 files at 2 ms. A rate for each client cannot tell the mount's 60 paced jobs from one loop. |
| Reads | Wait for any bounds; only for delegated ones | Only delegated bytes can have writes to resend. Otherwise a kernel client's read-ahead would wait a lease for one locked record. |
| Ranges during grace | None; with the absent bounds as holes | With holes. Otherwise the desktops of those 2,600 files would send 39,000 locks a second for a lease, by calculation. |

**Pages of an absent mount.** It cannot be told of a write, and its kernel may use mapped pages for 800 ms. Making every write wait 1 s would put the
goal of 1.2 s out of reach, so the record says whether the mount watches the file. Its first watch waits for a commit. Only writes to such files, and
appends to a mount's files, wait.

**Kernel clients** resend changes of programs whose locks they do not reclaim, and may reclaim a delegation that they have returned. Their bounds are all or nothing.

**The simulator's check** reads no bounds. It lists what a client holds once it has been silent for 2.4 s, and reports a lock that waits for
the grace period on other bytes. It examines about 1.3 lock requests in each schedule.

## Measurements

All on a host that other work kept saturated, the versions in turn. Trust the counts more than the times.

| The primary and the mount are paused for 4 s (`scripts/benchmark-group --scale 0.05`) | Desktops' p99, ms |
|---|---|
| Before | 4,027, which is the pause |
| With bounds | 1,074 |
| Also with the 400 ms lease and the one-compound reclaim | 705, 470, 470 |
| That version, with only the primary paused | 470, 403, 470 |

| Cost | Before | With bounds |
|---|---|---|
| A tenth of the close on tmpfs: median handoff, ms | 0.69, 0.79, 0.51 | 0.79, 0.82, 0.48 |
| Its server time for each handoff in the storm, us | 331, 281, 285 | 283, 318, 300 |
| A tenth of the close on a disk: median lock of a clerk, ms | 0.92, 1.05, 1.84 | 0.92, 1.31, 1.25 |
| The same for a batch job | 1.18, 1.31, 1.77 | 1.51, 1.84, 1.84 |
| **A later lock on an open file without a recall, every 10 ms, on a disk: median, us** | 150, 186, 191 | 1,731, 1,346, 974 |

The last row is the price: one commit. It applies only to a client that has no delegation, keeps the file open, and pauses between its locks.

**A wrong guess: the lock owner as the unit of a closed loop.** On tmpfs, `lock-pairs` showed no loss. On a disk, 143,543 of its 143,745 locks widened the
bounds. Its processes alternate between 8 files with an owner for each, so an owner paused for seven commits between two locks. With the process as
the unit, 1,105 of 354,989 locks widen, and 1,449 of 166,352 in `durable-updates`. A loop that returns to a file less often than once a second still pays for each lock.
