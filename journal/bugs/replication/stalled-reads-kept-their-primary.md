# A primary whose disk stalled stayed while clients only read (65.10)

Found by the model tester "group". Reads waited without a bound, and `health` was clean.

**Cause.** Only pending writes were watched.

**Fix.** `BlockFiles` keeps the start times of its reads. A primary hands over when the oldest reaches the disk timeout.

**Failed attempts.** I first timed `Repairer::read_range`. The case still failed, and again when I timed only the pool's blocking reads.
Where the file system lacks RWF_NOWAIT, a read of a block that seems cached is an ordinary call, and can stall too.

**Cost.** One uncontended compare-and-swap and a coarse clock for each read of the pool.

**Test.** `group/stalled_reads_keep_their_primary`.
