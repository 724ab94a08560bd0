# The `first_lock` of a second open waited under another owner

**Found by.** Independent model testers of the library and the core.

**Symptom.** It waited for its own owner's lock, or released its grant and was served after a later waiter.

**Cause.** An open by name has a new open-owner. If the client has the file open already, that open and its
lock are closed again.

**Fix.** The lock is a step of its own if the client has that path open, or if the owner holds those bytes in
any file. A second open through another path can still lose its position in the queue.

**Rejected.** Sending that LOCK as a non-blocking one passed the tests, but would let a stream of readers
overtake a waiting writer.

**Tests.** The fault cases 4.12, and 4.9 `first_lock_conflicts_with_own_owner`.

**Cost.** An open with a blocking `first_lock` scans the client's open files.
