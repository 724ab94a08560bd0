# A child without the lock's descriptor passed the mount's fence

**Found by.** An independent model tester of the fence's fixes.

**Symptom.** A shell ran `exec 9>job.lock; flock 9` and lost the lock. Its next command did not inherit
descriptor 9, and overwrote the next holder's file.

**Cause.** A process inherited the dependencies only of ancestors that the mount had examined, and the
mount examined a process only at its own request. The locker, `flock`, had exited, and the shell was idle.

**Fix.** After a loss, a background task examines each process that can have opened or inherited the
description. Until it has examined the opener, the opener's descendants are fenced. The request loop
cannot do this, because reading a process's descriptors can wait for its `execve`, which waits for a FLUSH.
For that reason, the task of `revoke --pid` now also uses a queue that no FLUSH needs; that deadlock was
found by reading, and has no test.

If the opener has exited or closed a duplicate, a sharer's child without the descriptor is still missed
when its first request precedes the task.

**Test.** The fault case 1.16.

**Cost.** A scan of `/proc` after each loss, and after each close of a descriptor with a lost lock.
