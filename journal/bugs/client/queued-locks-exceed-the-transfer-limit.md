# Queued lock calls exceed what a handoff may transfer (9.11)

**Found by** a model's review of the client, and reproduced by an independent model tester of the limits. With
`max_locks_per_client = 4`, 24 queued calls were all granted under a delegation, and its recall lost all 24 locks.

**Cause.** The library checks the limit when a call starts, not when it is granted. The server accepts a transfer of four
times the limit. With the default limit, this takes millions of pending calls.

**Not attempted**, like the other parts of 9.11, which have no case. A fixed limit on a stale page guard would fail the
write-back of pages that a kernel client has locked.

**Test.** `wire/queued_locks_exceed_transfer_limit` stays open.
