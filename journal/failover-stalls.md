# Stalls that were longer than a failover

## Problem

Earlier notes left three stalls open: 7.6 s without writes after one failover, while locks were granted
again after 1.1 s ([replication-timing.md](replication-timing.md)); 3.3 to 3.6 s in a group and a cluster
at the same moment ([promise-check.md](promise-check.md)); and 1.29 s when etcd's leader died with a
standby. None of those runs kept evidence of the cause.

## What can and cannot be concluded

They did not recur: six runs of the close at a tenth of its size on a busy machine stopped writes for 0.99
to 1.03 s (primary killed), 1.22 s (paused) and 0.06 to 0.07 s (switchover).

Locks without writes means that the lease was held and the log did not commit. A standby that lags leaves
the in-sync set after 0.4 s, unless it is the last one. So only three causes remain: the last standby's
disk, the primary's disk, or a full log. The full log was reproduced and fixed separately
([write-throttling.md](write-throttling.md)). Which of them it was in those runs cannot be recovered.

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
