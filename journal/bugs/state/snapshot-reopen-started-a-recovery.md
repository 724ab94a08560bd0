# A second open below `.snapshot` started Linux's state recovery (63.14)

**Found** by the model tester "assumptions". Unrelated calls stalled for 1.0 s while a lock waited for a recall.

**Cause.** Each OPEN got a new stateid, so Linux concluded that it had lost the first.

**Fix.** The stateid is a hash of the owner and the file. Linux also waits for any seqid but the next, so the server keeps one counter for each open, in memory and up to the limit on stateids.

**Tests.** `KernelClientGuardTest.SecondOpenOfASnapshotFileAdvancesTheSameStateid`, and `wire/snapshot_reopen_starts_kernel_recovery` on Linux 6.12.
