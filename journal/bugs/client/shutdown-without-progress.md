# `shut_down` waited for a lease, or for ever

**Found by.** Independent model testers of the library, the core and the cluster.

**Symptom.** It did not return while a read or a lock test waited for a stopped client, or while one group was
down.

**Cause.** Those calls were retried during the shutdown, and any reply from any group restarted the 2 s
timeout, even that of a probe.

**Fix.** Reads, writes, appends and lock tests fail with `kShutDown` instead of a retry. Only a reply to a
first attempt, other than a probe, restarts the timeout. A lock whose write may still land is left to its
lease.

**Rejected.** A fixed limit of 2 s, which would abandon a client that is closing thousands of files over a
slow link.

**Tests.** The fault cases 4.3.

**Cost.** A commit that takes over 2 s now ends the shutdown of a group's client too, as it did with a single
server. Its locks then end with the lease.
