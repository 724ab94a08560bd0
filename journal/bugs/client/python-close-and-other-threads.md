# Python's `File.close` released locks before other threads' writes

**Found by.** An independent model tester of the library.

**Symptom.** 99 of 28,508 acknowledged increments were lost in 300 closes. A close that Ctrl-C
interrupted kept its locks.

**Cause.** `close` unlocked each owner while the native handle was still open, and a second `close` did
nothing.

**Fix.** Calls fail once `close` has begun, and it waits for those in progress. It finishes after one
interruption, and can be repeated until it has finished.

**Tests.** The fault cases 1.4 and 1.13.

**Cost.** `close` waits for other threads' reads and writes.
