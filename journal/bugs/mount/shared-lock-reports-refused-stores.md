# A shared lock failed for another process's refused stores (45.1)

**Symptom.** With `shared_mappings` on a full disk, `F_RDLCK` and `LOCK_SH` gave `ENOSPC` or `EIO`. That `EIO` was the one report of discarded stores, so the next `fsync` succeeded.

**Cause.** A shared lock can be a downgrade, so each one wrote back first.

**Fix.** It reports a failure only if its owner has an exclusive lock in the file. Four processes that open, lock, map, store and close two files at random on a full disk had 2,609
such errors in 13,624 shared requests before, and none in 13,536 after.

The first version skipped the write-back of any other shared lock. `ALockAndItsWriteBackShareOneLease` checks the wait bound with just such a lock, and failed, also when rewritten with a downgrade.
So the write-back stays.

**`EBADF` did not occur.** It had once been seen from an unlock or a `close` on a full disk. The same runs had none in 34,253 rounds before the fix, 33,563 after it, and 35,609 on 0.4.0.
A resend of refused stores would give it if the file had no read-write descriptor, but the last such close discards them, on the same thread.

**Test.** `mount/shared-lock-reports-refused-stores`.
