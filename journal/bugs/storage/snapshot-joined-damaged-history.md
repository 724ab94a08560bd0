# A new snapshot was archived into a damaged history

**Found by.** An independent tester of the store.

**Symptom.** A snapshot that was created after the damage was reported could not be restored.

**Cause.** An append verifies only the last block of the history.

**Fix.** Versions stay in memory while their file's history is listed as damaged. Damage that nothing has read
yet is not noticed by an append: that would read every history in each pass.

**Test.** `store/new_snapshot_joins_damaged_history`.
