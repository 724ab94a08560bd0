# A primary with a stalled block pool stayed

Found by an independent model tester of replica groups. Writes waited without end, while both standbys were
healthy.

**Cause.** Only the log was watched, and the writes waited before they reached it.

**Fix.** The primary hands over once its store has accepted no write, and moved no data, for ten leases
although its log is committed.

**Tests.** `group/stalled_block_pool`

**Cost.** None.
