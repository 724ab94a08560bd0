# Unlocks during an outage took quadratic time (part of 9.11)

**Found by.** A model's review of the limits. It had assumed millions of unlocks, but 20,000 sufficed.

**Symptom.** The server was paused past the lease while another thread had a write. The first 1,000 unlocks took 0.010 s of CPU time, and the twentieth
1,000 took 5.3 s, all under the client's mutex.

**Cause.** Each waits in the file's queue for that write, and each new one advanced the file, which visits the whole queue. By reading, so did the end of each
wait for a write in another group.

**Fix.** A call that is held back advances nothing until its hold ends. The waiters of one change resume together, in one step for each group.

**Cost.** None. Each queued unlock still uses memory until it has run, as any pending call does.

**Test.** `core/queued_unlocks_take_quadratic_time`.
