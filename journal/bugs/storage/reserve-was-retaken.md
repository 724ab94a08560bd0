# The released reserve was allocated again before its use

**Found by.** An independent tester of the store.

**Symptom.** After another program had filled the disk, no checkpoint succeeded, so deletions freed nothing.

**Cause.** The refresh that follows the release allocated the reserve again if the pool had 32 MiB free.

**Fix.** The reserve stays released until a write has succeeded.

**Test.** `store/reserve_is_retaken`.
