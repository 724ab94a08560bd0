# Mixed waiters for one record stalled the locks of other files (60.15)

**Found by.** A model tester of the core.

**Symptom.** With 3,000 owners waiting alternately shared and exclusive, a lock of another file took 12 to 15 s. The CPU time grew
about cubically.

**Cause.** Each shared grant and unlock examined all waiters of one client, and for each of them all earlier waiters, with two
lookups each. All of that held the file's mutex.

**Fix.** A shared grant, or an unlock that leaves a reader, can unblock only one owner, whose waiters the index finds. A reader
that joins another stops at the oldest writer, because that lock blocks the rest. A search tries the previous blocker before the
table, and a pass stops at the first exclusive waiter that has priority. In the tester's case the queue ends in 0.2 s, and the
other lock takes 0.05 s at most.

**Cost.** None.

**Tests.** `core/mixed_waiters_stall_other_files`, `MixedWaiterCostTest`.

CPU time of the unlock that grants the record to all readers, in three runs:

| Version | 400 waiters | 4,000 waiters |
|---|---|---|
| Without the stop at the oldest writer | 1.5 to 1.6 ms | 87 to 107 ms |
| With it | 0.7 to 1.3 ms | 11 to 14 ms |
