# Queued lock calls exceed what a handoff may transfer (9.11)

**Found by** a model's review of the client, and reproduced by an independent model tester of the limits. With
`max_locks_per_client = 4`, 24 queued calls were all granted under a delegation, and its recall lost all 24 locks.

**Cause.** The library checks the limit when a call starts, not when it is granted. The server accepts a transfer of four
times the limit. With the default limit, this takes millions of pending calls.

**Fix.** A queued lock, and a queued unlock that splits a lock, check the limit again when they change the table.

**Options.** Counting pending calls when they start would refuse waiters that all ask for one record, of which only one ever holds
it. Checking before the conflict test was wrong too: at the limit, each blocked waiter would take back the other files' unused
quota and schedule them again, without an end.

**What remains.** An unlock that has already reported success, because the lease was uncertain and a guarded change held it back,
cannot fail and so is not counted. The other parts of 9.11 were not attempted. A fixed limit on a stale page guard would fail the
write-back of pages that a kernel client has locked.

**Tests.** `wire/queued_locks_exceed_transfer_limit`: 4 of its 24 calls are granted, and none is lost.
`QueuedLocksPastTheLimitAreRefusedAndTheOthersSurviveARecall`.

**Cost.** One more conflict test for a local lock that misses the fast path. It was not measured.
