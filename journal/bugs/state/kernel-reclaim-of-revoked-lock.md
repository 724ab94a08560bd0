# A kernel client reclaimed a revoked lock (2.3)

**Found by.** An independent model tester of the wire protocol and the kernel client.

**Symptom.** At a later restart the kernel client got back a lock that it had lost, and the rightful holder got
NFS4ERR_RECLAIM_CONFLICT.

**Cause.** Linux reclaims its lost locks too, and the record of the reopened file authorized any lock.

**Fix.** That of [the old write](kernel-write-after-lost-lock.md): the open is given up, and Linux reclaims nothing of
it. Storing each lock of a kernel client would be exact too, at a sync for each lock; it was not built.

**Tests.** `RevokedClientNeitherResendsItsWritesNorReclaimsItsLock`.

**Cost.** None beyond that fix.
