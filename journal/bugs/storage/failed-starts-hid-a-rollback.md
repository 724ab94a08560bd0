# A rollback that 1,024 starts followed was not detected (E22)

Found by a model reviewer of the limits. A client kept its locks and caches of the lost history.

**Cause.** Every start evicted an epoch ID, so an evicted ID had to count as no rollback, or failed starts would have revoked all locks
(17.1).

**Fix.** A single server marks its ID as that of a failed start until it listens, and a run of such IDs keeps only two. A client whose ID is evicted now counts as
rolled back.

**Failed attempt.** I first marked the ID after the failure. The service had stopped the store by then, and `group/failed_starts_revoke_locks` failed.

**What remains.** The other two parts of E22: a single server that is restored with its memory has no second party that could know, and the
backup of an unchanged rolled-back store is an ancestor of the abandoned history.

**Cost.** A client that stays away for 1,024 starts that reach that point loses its locks.

**Test.** `EpochIdTest.FailedStartsDoNotHideARollback`, `group/failed_starts_revoke_locks`.
