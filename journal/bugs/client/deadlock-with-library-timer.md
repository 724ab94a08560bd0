# A deadlock was reported although a timer would unlock

**Found by.** An independent model tester of the library.

**Symptom.** `kDeadlock` while a `call_after` action was due to release the lock.

**Cause.** The detector did not count timers as pending calls.

**Fix.** `call_after` is an asynchronous call like any other.

**Tests.** The fault case 4.8 `false_deadlock_with_timer`.

**Cost.** A process with a pending `call_after` gets no deadlock report.
