# A lock on a mount waits for another group's outage (8.12)

**Found by.** The promise check of a cluster with all faults, seed 9103.

**Symptom.** 206 of 922,863 locks ended up to about 7 s late, in groups that were healthy. All of them overlap one of
four longer outages of another group. 108 were on mounts. The other 98 were library clients', presumably behind those.
No other promise was broken.

**Cause.** The fix of 3.9. The kernel uses its own copy of a file's size without asking, so a mount confirms the sizes
of a process's shared files before it reports a grant. It holds the lock meanwhile.

**Fix.** [Change leases](../../design/cluster/change-leases.md). Waiting only 1 s for a silent group was the behavior before 3.9, which gave
short copies and lost mapped stores under a lock.

**Tests.** `cluster/mount_lock_waits_for_another_group` and `cluster/mount_lock_queries_every_group`.
