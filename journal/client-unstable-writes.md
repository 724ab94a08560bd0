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
