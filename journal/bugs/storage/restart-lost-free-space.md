# A restart lost the pool's latest growth

**Found by.** An independent tester of the store.

**Symptom.** A store with one block in use was full after a restart.

**Cause.** Blocks that were written after the checkpoint, past its end of the pool or into a hole, took space
but did not count as free.

**Fix.** When the file system is short of space, the pool punches out its tail and the holes that the
checkpoint lists. A start does so before it serves.

**Test.** `store/restart_loses_free_space`.
