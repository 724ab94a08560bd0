# A kernel client's large lock let a stale page guard grow without a bound (part of 9.11)

**Found by.** A model's review of the limits, and then shown by a unit test.

**Symptom.** With a limit of one extent, 99 writes of another client inside the former holder's lock added 99 stored extents.

**Cause.** Past the limit, every page with a lock of the former holder still got extents, because refusing its flush would lose its write.

**Fix.** Past the limit, a page that lies wholly inside an exclusive lock gets none. The owner's flush skips no extent there anyway.

**Shared locks.** These stayed without a bound at first: omitting their extents would let a stale page undo others' writes, and refusing the flush
would lose the holder's. But a shared lock permits no write, and Linux flushes before a downgrade. So a dirty page there is an unlocked write, and
past the limit it now gets `EIO` at its write-back, as other unlocked writes already did.

**What remains.** The first lookup of a deleted name in a snapshot loads all names of its directory: 60 ms for 100,000, against 0.5 ms
(`operator/snapshot_lookup_loads_all_names`, an expected failure). A fix needs an index of past names, and was not attempted.

**Cost.** Past the limit, a flush without the lock's stateid can undo a write that ignored that exclusive lock.

**Tests.** `StalePageGuardTest.PagesInsideALargeLockGetNoExtentsPastTheLimit`, `PagesInsideASharedLockAreUntrackedPastTheLimit`.
