# New files stopped all checkpoints

**Found by.** An independent tester of the store.

**Symptom.** On a disk that had been full, 120,000 empty files made every checkpoint fail.

**Cause.** The room for checkpoints followed the last full record, not the current metadata. The pool's
scattered free blocks counted as available, but `metadata` could not use them.

**Fix.** Each `VersionTable` tracks its encoded size, from which the room and the decision to compact follow.
When the file system is short of space, the pool punches holes for single free blocks too.

**Test.** `store/metadata_outgrows_disk`.

**Cost.** The pool's file can become fragmented on a nearly full disk.
