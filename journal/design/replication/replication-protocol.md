# Replication: who commits, who may take over

## Problem

An acknowledged write, namespace change or recovery record must survive the loss of any one machine
and its disk. A deposed primary must never grant or renew a lock. Lock requests run at hundreds of
thousands a second and write nothing, so they cannot each ask a standby or etcd whether this server
is still the primary.

## Options

| Option | Why not, or why |
|---|---|
| Raft over the log | A consensus algorithm of our own, and it would still need a lease for lock replies. |
| An etcd lease for the primary | An etcd outage would stop a healthy group, and etcd leases count in whole seconds. |
| Commit on the faster of two standbys | No stall when a standby dies, but a takeover then needs both standbys, and one old disk among them can hide a committed entry. |
| Commit on every in-sync replica, lease from every in-sync standby | Chosen. Any one in-sync replica can take over, and its own promise alone fences the primary. The price is a stall of one `standby_timeout` when a standby goes silent. |

These were compared on paper only. [slow-member.md](slow-member.md) later measured the last two.

## Details that took thought

- **A timed-out compare-and-swap can still take effect.** The first design made a candidate stop
  granting leases once it had sent its claim. One lost request during an etcd outage would then have
  stopped a healthy group. Now the candidate keeps granting, and waits for its latest promise again
  when it learns that it has won.
- **A restarted primary does not release its lease early.** That looked free, since the directory
  lock proves that the old process is gone. But a claim of the old process can land after the new
  process has granted a lease to someone else. Only a primary that was serving releases its epoch.
- **Standbys grant leases only to a primary that echoes their heartbeats.** Otherwise a primary that
  can send but not receive would hold off the election forever without being able to serve. For the
  same reason, a primary that has lost both etcd and its lease hands over.
- **An older image of a disk has the right disk ID.** A restarted process therefore needs a witness:
  another in-sync member that reports, after the last possible commit, a log that is not longer.
- **The longest log becomes primary.** Any in-sync replica would be safe, but a standby that is ahead
  of the new primary has to rewind just when writes wait for it. A switchover drains the streams
  first for the same reason.
- **The commit position ignores the primary's own disk.** The store already takes that minimum.
  Tracking it twice would have added a thread handoff to each commit.

## What the seeded schedules found

`GroupScheduleTest` runs 40 random faults per seed on groups of 2, 3 and 5 members. It passed its
first 1,000 seeds at once, which was misleading: seed 207,197 of a longer run lost data while a
diverged standby was being overwritten. [replication-divergence.md](replication-divergence.md)
continues that story.

Each safeguard was removed in turn to measure the tests' power:

| Removed | First tests, 2,000 seeds | With the in-sync invariant and directed cases |
|---|---|---|
| Waiting for the promise before a claim | seed 0 | seed 0 |
| Waiting for it again before promotion | missed | `ALateClaimWaitsForALeaseGrantedAfterItWasSent` |
| Only in-sync replicas claim | seed 53 | seed 4 |
| The witness | seed 20 | seed 68 |
| A joining replica counts | missed | seed 0 |
| It counts until its proposal is settled | missed | seed 5 |
| It must reach the commit position | seed 1,052 | seed 1 |
| At least two in sync | seed 0 | seed 0 |
| The 10% clock margin | seed 69 | seed 39 |
| A restarted member confirms the state | missed | `ARestartedStandbyDoesNotTrustAnEarlierPrimary` |
| `may_overwrite` | not yet written | `KeepsADivergedInSyncCopyUntilAnotherReplacesIt` |
| No lease for a released epoch | missed | missed: it only saves a delay |

The two join rules were missed at first because the longest-log rule hides them in a group of three.
Checking at every step that each in-sync disk holds every acknowledged entry exposed both at once.
