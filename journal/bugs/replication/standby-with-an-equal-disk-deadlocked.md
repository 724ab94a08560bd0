# A standby with an equal disk deadlocked

Found by an independent model tester of replica groups. Overwrites on a nearly full pair filled the standby,
whose checkpoints were slower, and not even removals completed.

**Cause.** The primary waits while its pool is overcommitted. A standby did not.

**Fix.** A standby waits too. It takes the commit position before the batch, and reconnects after two leases,
because only a later commit position lets a checkpoint free blocks. The script already passed once the store
reserved space earlier, so it does not isolate this wait.

**Tests.** `group/equal_disk_standby_deadlocks`

**Cost.** None.
