# A planned restart under load cost a client with many uncommitted files its locks (70.8)

**Found by.** A model tester of the core's limits.

**Symptom.** A client had one unstable write in each of 3,000 files. After a clean restart or a switchover, under other clients' bulk
writes, it was fenced at the end of the second grace period.

**Cause.** The library asked about one file in each round trip, and each NFS4ERR_SAME waited for the sync of the last log position,
that is of other clients' 4 MiB.

**Fix.** The reply waits only for the change itself and for the first entry of the current epoch. The change alone is not enough: a
member counts the entries that it has replayed as durable, and a group can replace them until a later one is committed. The library
handles 32 files at a time. The deadline is that of [70.7](bulk-writes-delayed-a-resend.md). The recovery takes 1.2 s.

**Cost.** A client can have 32 MiB of resends in flight instead of 1 MiB. The network's time still counts against the deadline: by
arithmetic, about 100,000 uncommitted files fit two default grace periods at a round trip of 60 ms.

**Tests.** `core/resend_checks_outlast_grace`, `group/resend_after_failover_under_bulk_writes --many-files`,
`OverloadTest.TheCheckOfADurableWriteDoesNotWaitForOtherClientsWrites`.
