# Deleting the snapshots did not end a history's damage

**Found by.** An independent tester of the store.

**Symptom.** `check` kept failing if the block gave `EIO`, or if the server stopped within 30 s of the
deletion.

**Cause.** Only the sweep erased such a history, only after a wrong checksum, and `check` runs no sweep.

**Fix.** The repair of a history erases it if no snapshot or view needs it. The scrub and `check` both reach
that.

**Test.** `store/unreadable_history_stays`, `store/check_fails_after_snapshot_deletion`.
