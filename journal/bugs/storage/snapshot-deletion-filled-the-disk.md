# Deleting a snapshot stopped a full store

**Found by.** An independent tester of the store.

**Symptom.** With a directory history of 420,000 names, writes were refused for good after `delete-snapshot`.

**Cause.** The sweep rewrote the history in one piece without checking the space. All later changes waited for
that write.

**Fix.** A history that does not fit is postponed, and tried again when there is space. A checkpoint records
that a pass is due.

**Test.** `store/snapshot_deletion_fills_disk`.
