# Overlapping `lock_and_read` calls used quadratic memory and time (4.27)

**Found by.** An independent model tester of [the second fix of 1.7](lock-undo-at-the-grant.md), which caused it.

**Symptom.** 2,000 successful calls of one owner on one record, two at a time, grew the heap by 76 MB.

**Cause.** Each call kept the undos of all earlier overlapping calls alive, in case it failed. Those kept their own
predecessors alive.

**Fix.** A call keeps only the undos that have run while it is pending. The same calls grow the heap by 6 kB.

**Test.** `library/pipelined_lock_and_read_grows_heap`.

**Cost.** None.
