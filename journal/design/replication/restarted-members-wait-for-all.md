# After a restart of every member, an election needs the whole in-sync set

## Problem

A restarted member cannot tell whether its disk is an older image. 0.4.0 let a majority of restarted members elect a primary,
unless inode times showed that all their directories were copies. An image of a device keeps those times, so two such images
formed a group and the later writes were lost (fault 7.2, `group/recent_images_lose_later_writes --block-level`).

## Options

| Option | Verdict |
|---|---|
| Inode times (0.4.0) | Misses device images, and takes a recursive `chown` for a copy. Deleted. |
| Record the commit position in etcd more often | Narrows the window only, unless every commit waits for etcd. |
| **A witness that has run without interruption, or else every in-sync member** | Built. Exact while one in-sync disk is complete. |

The cost: after a power loss that also destroys an in-sync machine, an operator must start an empty replacement. The same holds if
both standbys restart while the primary is unreachable. That changed `group/shortened_primary_lease`, which now restarts one.

## What the model found

The old Spin model compared logs at the promotion, and the code at the claim. The model needed the claim's check to allow two
rollbacks, because a claim shrinks the in-sync set. With only that check, as in the code, Spin found a loss with one rollback:

1. b acknowledges entry E, which c lacks, and restarts with an older image. The primary keeps that acknowledgement.
2. b compares its log with c's, which is equal, and sends a claim that is delayed.
3. b grants the primary a lease again, c acknowledges E, and E commits before b's stream has reconnected.
4. The claim takes effect, and b becomes primary without E while c is unreachable.

An unverified member now compares again before its promotion. Resetting the acknowledgement when the primary sees a new process was
the first idea, but a delayed acknowledgement of the old process can follow that, and the stream does not name its process.

Independent restarts with and without a rollback did not finish in 8 minutes. Sequential rollbacks took 23.9 million states. The model
now rolls two disks back in one step, with 4.4 million. `RollbackScheduleTest` and the simulator cover more orders.

## A member that is restored with its memory

It believes that it has run without interruption. Two executions are equal for it and for etcd: the primary died at the instant
of the image, or the primary committed more and died later. They are also equal for an out-of-sync member that was down meanwhile.
If the in-sync set is the primary and this member, the first execution must fail over, so the second loses writes. Only a rule that
always needs a second in-sync log prevents that. Under it, a group that has removed a slow standby would not survive its primary.

Where a witness exists, the detection is exact: heartbeats echo the recipient's sequence number, and a member that sees one that it
has not sent yet exits. A peer ignores lower numbers, so it keeps echoing the higher one until the sender has caught up with it.
