# Stalls that were longer than a failover

## Problem

Earlier notes left three stalls open: 7.6 s without writes after one failover, while locks were granted
again after 1.1 s ([replication-timing.md](replication-timing.md)); 3.3 to 3.6 s in a group and a cluster
at the same moment ([promise-check.md](../testing/promise-check.md)); and 1.29 s when etcd's leader died with a
standby. None of those runs kept evidence of the cause.

## What can and cannot be concluded

They did not recur: six runs of the close at a tenth of its size on a busy machine stopped writes for 0.99
to 1.03 s (primary killed), 1.22 s (paused) and 0.06 to 0.07 s (switchover).

Locks without writes means that the lease was held and the log did not commit. A standby that lags leaves
the in-sync set after 0.4 s, unless it is the last one. So only three causes remain: the last standby's
disk, the primary's disk, or a full log. The full log was reproduced and fixed separately
([write-throttling.md](../storage/write-throttling.md)). Which of them it was in those runs cannot be recovered.

## The primary's disk

The group waited ten leases for it. That was meant to ride out a stall of a disk that all members share,
where a failover gains nothing. But the two cases can be told apart: a batch goes to the standbys before
the local write, so when only the primary's disk stalls, their acknowledgements pass its own durable
position. The primary now hands over once two standbys have been ahead of it for one lease. It must be for
a whole lease, or the end of a shared stall would cause a failover whenever the standbys finished first.

With the primary's `fdatasync` blocked for 7 s in mid-close (3% of full size, a busy machine, alternating):

| | Longest gap in writes, s | In grants, s |
|---|---|---|
| Ten leases | 5.07, 5.09, 5.11 | 3.53, 3.56, 3.56 |
| One lease behind two standbys | 1.05, 1.05, 1.06 | 0.25, 0.24, 0.24 |

The generator reported 5.1 s of the 7 s for which the disk was blocked; we did not trace the difference.

## So that the next one explains itself

A primary logs each wait for a commit above 200 ms with the members that it waited for, and any member
logs a pause of its own process. A stall with neither line is not in replication.

# Where a failover's time goes

A lost primary had stopped locks for 1.47 to 1.56 s, of which 0.1 to 0.5 s were untraced. These runs have a tenth of the
close on each group, on separate machines with a round trip of 2 to 4 ms. The times come from the members' logs and the
generator's timeline, for a primary that was cut off in the storm.

| Until | Before, s | After, s |
|---|---|---|
| The promises expire and etcd has the new epoch | 0.97 to 0.99 | 0.95 to 1.00 |
| The successor serves | 1.00 to 1.05 | 1.00 to 1.03 |
| A busy client has its next lock | 1.46 to 1.51 | 1.10 to 1.12 |
| The desktops' p99 is below 60 ms for good | 2.5 to 2.9 | 1.9 to 2.1 |

So the server was not the cause. A client probed after 0.7 s of silence and gave up 0.7 s later, whatever the group
did. It now probes after 0.35 s if a call is unanswered. Idle clients send no more probes than before. A client that leaves
just before the successor serves would then have spent 0.4 s on the silent address, so it skips that one for 0.35 s. The two
changes were measured together.

What remains is the lease. The second after it is the backlog: desktops catch up at up to five times their rate, and their
cold reads stay at 1% of their operations, so nothing is read again. Each held lock is reclaimed once.

**A wrong guess:** that polling delays the takeover. Each client tries each member about 40 times in that second. Halving
that gave gaps of 1.13, 1.25 and 1.21 s after a kill, against 1.06, 1.08 and 1.14 s without it, and the successor served no
sooner. It was undone (`7ff9bca`, `8f05aa5`).

## Stalls that these runs found

| Stall | Cause | Change |
|---|---|---|
| 2.6 s for a mount's first connection to a group whose first member lost packets; 0.14 s with a delayed standby | Addresses were tried one at a time, each for up to 1.2 s, and an idle session resumed at the address after the primary's | The next address is tried after 20 ms while the handshake continues, and an idle session resumes where it was |
| 1.8 s in one handover of 40, by a primary that lost packets in the storm | Its last batches reached the other standby after the claim. The successor then claimed for the longest log, which was the slow primary's, and that waited a lease | The successor releases its epoch, and a slow predecessor is no candidate. In virtual time 1.25 s became less than 0.5 |
| 0.4 s more in a handover by a primary whose disk was too slow to drain | Its last heartbeat still showed a usable store, so the successor kept it in sync until the timeout | It reports the store as not ready when it steps down. In virtual time 1.42 s became less than 1.2 |
| 90 s for 3,839 of 4,000 files, after a switchover during an audit | They waited for one client. The evidence fits a client that exited in the switchover's 30 ms and left its wildcard record behind; its logs were not kept | A recently active client finishes its shutdown on the new primary. One that crashes at that moment still has this effect |

The last three changes have tests, and were not measured on separate machines.

## The older stalls

| Stall | Status |
|---|---|
| 1.29 s with etcd's leader and a standby | Removed, by asking all endpoints at once. Seven such runs stopped writes for 0.12 to 0.60 s: at most one request is lost in etcd's election, and times out after 0.4 s. |
| 7.6 s without writes after a failover | Did not recur in 28 failovers in a storm, whose longest gap in writes was 1.11 s. A full log gave the same symptom for 7.9 s and was fixed ([write-throttling.md](../storage/write-throttling.md)), so that remains the likely cause. |
| 3.3 to 3.6 s in two runs on one host | Not reproduced. Two groups shared a virtual machine's disk with a process that wrote and synced 6 GB. Their longest gap was 0.05 s, and that of an unrelated `fdatasync` 0.03 s. That it ended in two unrelated runs at once still points to the host. |

## The root group

A mount checks the permissions of `/` for each path, under a lease of 0.5 s from the root group. So that group's failover stops
the batch jobs' opens on every volume. A lease longer than a failover would remove this, and make each change of `/` wait as
long for a silent mount. It was not built.
