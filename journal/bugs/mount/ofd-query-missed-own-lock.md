# `F_OFD_GETLK` with `F_UNLCK` reported the locks of others

**Found by** a model tester (90.7).

**Symptom.** On Linux that query returns the description's own lock. The mount returned another owner's lock, or none.

**Cause.** `make_lock_request` took every type but `F_RDLCK` for an exclusive lock.

**Fix.** The mount answers from `PosixLockTable`, without a request to the server. A lost file gives `EIO`.

**Test.** `mount/ofd_query_misses_own_lock` compares eight queries with a local file.
