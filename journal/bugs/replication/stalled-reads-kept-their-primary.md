# A primary whose disk stalled stayed while clients only read (65.10)

Found by the model tester "group". Reads waited without a bound, and `health` was clean.

**Cause.** Only pending writes were watched.

**Fix.** `BlockFiles` keeps the start times of its blocking reads. A primary hands over when the oldest reaches the disk timeout.

**Failed attempt.** I first timed `Repairer::read_range`. The case still failed under both commit rules, because small reads go through the
prefetcher's batches.

**Cost.** Two mutex operations for each read that may block.

**Test.** `group/stalled_reads_keep_their_primary`.
