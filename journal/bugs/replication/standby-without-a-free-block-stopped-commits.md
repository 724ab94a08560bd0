# A standby without a free block stopped all commits (46.10)

Found by a model tester. Another program kept taking every free block of the only standby's disk. Writes and removals hung.

**Cause.** That program also took the reserve when the store released it. The standby could not apply its last writes, and appended nothing until it had.

**Fix.** A standby reports such a stall in its heartbeats, and the primary counts its capacity as 0, so writes fail with `ENOSPC`. One stall timeout later, the standby logs
batches again, but only if commits cannot continue without it. Any other one leaves the voters as before, and catches up by a snapshot.

Logging at once would fail: the primary learns of the stall up to 0.3 s later, and one writer can fill the standby's log in that time. Its usual
capacity would not do either, because a removal on the primary would admit writes again.

**What remains.** The standby applies in order, so the removals free nothing there. As on a single server, commits wait once its log or write buffer is full.

**Cost.** None without a stall.

**Test.** `group/standby_without_a_free_block_stops_commits`
