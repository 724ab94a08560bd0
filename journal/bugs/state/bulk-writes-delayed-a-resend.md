# Other clients' bulk writes made a resend outlast two grace periods (70.7)

**Found by.** A model tester of the core's limits.

**Symptom.** A client had a lock and 4,000 unstable writes of 512 bytes when the server crashed. Eight other clients then wrote large
files to a device of 50 MB/s. The client was fenced, and its file had 6 of the records. A group's failover had the same result.

**Cause.** Each WRITE of a compound joined the end of the write queue by itself, behind 64 MiB. The deadline for reclaims stopped only
while the log did not advance at all.

**Fix.** A compound takes one turn: after its first write, the others wait only for buffer memory. A resend's turn precedes all others.
The deadline does not run while a reclaiming client's request executes, unless it is parked, or lies unread in the socket. That ends
eight requests after its last reclaim, so a client that only keeps the server busy is still fenced. The commit now takes 0.5 s on a
single server and 0.7 s on a group.

Keeping the compound's ticket for all its WRITEs was not tried: by reading, the large writes that are woken with it fill the commit
window, and each of its WRITEs would still wait for a sync.

**Cost.** After a crash, ordinary writes wait for the resends. An overloaded server can keep a file in grace for over two periods.

**Tests.** `core/resend_behind_bulk_writes_loses_locks`, `group/resend_after_failover_under_bulk_writes`,
`OverloadTest.AResendThatWaitsForASlowDiskDoesNotUseUpTheGracePeriod`, `AResendPrecedesTheQueuedWrites`.
