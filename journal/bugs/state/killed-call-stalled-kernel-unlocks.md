# A killed call on a kernel client stalled every unlock of that host (63.11)

**Found** by the model tester "assumptions": an unlock took 14 s on an idle host, and over 60 s on a busy one.

**Cause.** A request that failed in SEQUENCE, was a replay or had no session was never recorded. Its xid stayed a gap, for which each unlock waits.

**Fix.** Every such request is recorded. Doing only that would have been unsafe: the gap was all that covered a refused WRITE or RENAME, which Linux sends again at once. Such a gap now stays until that retry.

**Measured.** The unlock took 0.0 s, and 0.3 s with `--busy`.

**Tests.** `ArrivalOrderTest.RequestThatFailsInSequenceIsNoGap`, `UnlockWaitsForTheRetryOfAWriteThatFailsInSequence`, and `wire/killed_kernel_call_stalls_unlocks` on Linux 6.12.
