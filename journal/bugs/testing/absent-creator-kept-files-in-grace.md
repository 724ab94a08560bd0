# A store test read files that were in grace for its own client

`store/kills_during_compaction --disk-faults` failed once in CI, and in one of about ten runs afterwards, while it read a file after a restart.

**Wrong guess.** A failed write of a checkpoint had damaged the store. The duration gave the cause away: each failure took 62 s, which
is the client's timeout of 60 s and one round.

**Cause.** The test's first client creates 2,400 files in order, so the server logs up to 128 recovery entries in advance, and erases the unused ones after 1 s.
If a fault of the log ended the first round before that, those files correctly waited a lease of 90 s for a client that the test had abandoned.

**Fix.** That client ends its client ID before the first round. The workload, the faults, the timeouts and the comparison are unchanged.
With the first round forced to 0.5 s and a fault of the log, one of four runs failed before, and none of 24 afterwards.
