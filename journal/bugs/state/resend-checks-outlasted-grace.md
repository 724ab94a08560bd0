# A planned restart under load cost a client with many uncommitted files its locks (70.8)

**Found by.** A model tester of the core's limits.

**Symptom.** A client had one unstable write in each of 3,000 files. After a clean restart or a switchover, under other clients' bulk
writes, it was fenced at the end of the second grace period.

**Cause.** The library asked about one file in each round trip, and each NFS4ERR_SAME waited for the sync of the last log position,
that is of other clients' 4 MiB.

**Fix.** The reply waits only for the change itself and for the first entry of the current epoch. The change alone is not enough: a
member counts the entries that it has replayed as durable, and a group can replace them until a later one is committed. The library
handles 32 files at a time. The deadline is that of [70.7](bulk-writes-delayed-a-resend.md). The recovery takes 1.2 s.

**Cost.** A client can have 32 MiB of resends in flight instead of 1 MiB.

**Tests.** `core/resend_checks_outlast_grace`, `group/resend_after_failover_under_bulk_writes --many-files`,
`OverloadTest.TheCheckOfADurableWriteDoesNotWaitForOtherClientsWrites`.

## A distant client

The network's time still counted against a deadline that was the same for one file and for 100,000. With a lease of 2 s, 4,000 files and
a round trip of 200 ms, the client was fenced.

**Fix.** The deadline grows by 20 ms for each recorded file: three round trips of 200 ms, for 32 files at a time. A client that stops
reclaiming is still fenced at the end of the first period. That recovery now ends after 10.9 s.

**Rejected.** No deadline while requests arrive: repeating one reclaim would keep files in grace for ever. Many files in one compound:
NFS4ERR_SAME ends a compound, and it would only move the bound.

**Wrong guess.** With a lease of 5 s the script passed on the old code, in 7.5 s. The library commits a write after 1 s, so probably few
of the files were still uncommitted, and most of the time goes to their opens.

**Cost.** A slow client with many files keeps them in grace for longer. The bound remains beyond about 200 ms.

**Tests.** `core/distant_resends_outlast_grace`, `OverloadTest.AClientWithManyFilesMayReclaimForLongerThanTwoGracePeriods`.
