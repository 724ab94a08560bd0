# A timeout released an acknowledged lock

**Found by.** An independent model tester of the library.

**Symptom.** A `lock_and_read` that timed out also released its owner's earlier lock.

**Cause.** The undo recorded the owner's locks when the call began, while the earlier lock was in flight.

**Fix.** It records them at the grant, and leaves out the bytes of the owner's later calls. If such a
later call fails too, its exemption ends and the undo runs again. The first version left those bytes locked.

**Tests.** `CallOrderTest`, and the fault case 1.7.

**Cost.** The file's fast path is off while a read that can be interrupted is in flight.
