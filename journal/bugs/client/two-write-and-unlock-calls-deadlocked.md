# Two `write_and_unlock` calls of one owner deadlocked (61.6)

**Found by.** A model tester.

**Symptom.** Neither returned, and the client kept the lock for ever.

**Cause.** The separate unlock of the first call took that call's position, but waited for all pending mutations, including that
of the second call behind it.

**Fix.** It also inherits the highest serial that the call waits for.

**Cost.** None.

**Tests.** `library/two_write_and_unlock_calls_deadlock`.
