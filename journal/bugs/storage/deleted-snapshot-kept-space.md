# One failed read leaked a deleted snapshot's space

**Found by.** An independent tester of the store.

**Symptom.** 102 MiB stayed in use without any snapshot.

**Cause.** The sweep skipped the history, and no further pass was due.

**Fix.** The file is postponed and tried again, also after a restart.

**Test.** `store/deleted_snapshot_keeps_space`.
