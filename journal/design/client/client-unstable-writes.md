# Unstable writes in the client

## Problem

Programs on the mount write without `O_SYNC`, and a sync per write would cost 450 us instead of 76 us
(4 KiB, one run on a loaded machine). An unstable write can vanish in a server crash, so the client has
to keep it and send it again, without ever overwriting something newer.

## When to commit

A resend after another client has locked and written the range would destroy that client's update. So
the data must be stable before the server can grant the range to anyone else.

| Option | Result |
|---|---|
| Commit before every unlock | Safe, but a delegated unlock after a write costs a disk sync |
| Commit before a server unlock, a downgrade and a handoff (chosen) | A delegated unlock stays local. A handoff may wait for a sync, so a timer commits after 1 s |

With the second option a restart during that commit must still reclaim the delegation: it is the only
thing that protects ranges that were unlocked locally.

## What to keep

The first version kept a list of writes and replayed it in order. It also kept stable writes while the
list was not empty, so that an older unstable write could not end up on top. That looked complete, and
passed the tests with real processes.

The simulator broke it in about 1 of 1,400 schedules (commit `cdc741c`): an unstable write, a stable
write to the same bytes, a server crash, and then the client dies after resending the first and before
resending the second. A write that had been acknowledged as stable was rolled back. The replay was
right only as a whole, and nothing makes it atomic.

The client now keeps only the newest bytes, in a map of disjoint extents. A stable write erases what it
covers and is not kept. Every prefix of a resend is then correct. This also made the state smaller: one
verifier per file instead of one per write. 84,000 schedules passed afterwards.

## The rule "commit before an unlock" was not enough

A locks a record in `t.idx`, writes 100 to `t.dat` unstably and unlocks. B locks, writes 250 and syncs. The
server restarts, and A's resend puts 100 back. The commit covered only the locked file, and nothing covered
writes without locks. A resend also undid the writer's own later `utimes`. `unstable_write_test.cpp` failed
in five of its six tests.

| Option | Result |
|---|---|
| Commit all files before any release | Needed, but it does nothing for programs without locks. |
| Return the log position with each write, and resend only what the crash lost | Not built. A lost write can still be resent over a write that followed the restart, and two clients' lost writes have no order. Both need every writer to wait for every absent client, and a merge that survives a second crash. |
| Never leave a write unstable | Right, but a serial 4 KiB write takes 600 to 800 us instead of 100 us. |
| Unstable only under the write delegation (`c65f2ab`) | Right and small: nobody else can touch the bytes before a commit. But see below. |
| Unstable in any bytes that are delegated exclusively (chosen) | As fast as before for one busy writer. |

The server enforces the rule too. Linux and 0.1.0 clients resend blindly, so they get `FILE_SYNC` outside it.
The client still commits every file of the group before a release that others can see: the lock may guard
bytes whose next reader recalls nothing. It first committed the files of all groups, which let one group's
outage stall unlocks on the others; see [promise-check.md](../testing/promise-check.md). Now a write is stable while a
file of another group is open.

I expected the fourth option to suffice, because a locked update needs its sync anyway. SQLite through two
mounts showed otherwise. The times are milliseconds, on a machine with a load average of 50:

| The database is open on another mount | 0.1.0 | Whole file only | With ranges |
|---|---|---|---|
| 200 commits | 4,675, 3,240, 3,848 | 2,572, 3,519, 2,731 | 3,055 |
| One transaction of 2,000 rows of 3 KB | 444, 612, 632 | 4,074, 3,985, 3,848 | 336 |

Ranges are not reclaimed, so after a restart only the file's grace period protects their bytes. The client
therefore resends those writes before RECLAIM_COMPLETE. Without that step the simulator fails 7 of 12,000
schedules. A change of mode or times recalls the ranges of a client that has written unstably. Two clients that
both write heavily to one file get no ranges, and pay a sync for each write.

The same work found a gap in the return of ranges. It committed and then returned everything that had been
recalled by then, including ranges that were recalled, and written in, during the commit. A return now fixes its
ranges first.

On our server a stable write or SETATTR also confirms the earlier writes, since the log is ordered. That saves
`cp -a` its COMMIT. A truncation still commits first: if its reply is lost, the resend would refill the file.
