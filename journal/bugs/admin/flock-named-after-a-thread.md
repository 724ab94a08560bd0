# `revoke --pid` missed the `flock` of an exited thread (4.22)

**Found by.** An independent model tester of the core.

**Symptom.** The command succeeded, and the lock stayed held.

**Cause.** The owner's name had the thread's ID, which the mount compared with the process's live threads.

**Fix.** It has the process ID.

**Test.** `mount/process-revocation-misses-flock-of-exited-thread`.

**Cost.** None.
