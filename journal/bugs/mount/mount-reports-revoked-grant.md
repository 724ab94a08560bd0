# A mount reported a grant that had been revoked (1.21)

**Found by.** The promise check of a cluster with all faults, seed 9203.

**Symptom.** `F_SETLKW` returned success while another client held the record. The program's next calls failed with
`EIO`.

**Cause.** The library reports a grant only within its lease. But the mount then revalidates the kernel's caches, which
can wait for a server, and it replied without checking the lease again.

**Fix.** `confirm_grant` runs between the revalidation and the reply. Past the lease deadline it waits until the lease
is renewed, and fails the call if the lock is lost.

**Tests.** The fault case of 1.21, which failed 3 of 3 runs without the fix.

**Cost.** Such a lock waits until every group in which the mount has locks answers, like any other lock then (8.8).
