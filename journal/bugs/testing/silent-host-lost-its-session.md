# A test reconnected to a session that had expired

`cluster/killed_kernel_change_lands_in_another_group --silent` failed once on a loaded host, with NFS4ERR_BADSESSION. Its host is silent until
the next holder has the lock, which takes one lease. A host without state loses its session just after the same lease, so the test raced the expiry.

**Fix.** The raw client does what Linux does: it creates a new session and resends the change, which must still fail with NFS4ERR_IO.
`--expired` forces that order, which no case covered. The server refuses the change in both.
