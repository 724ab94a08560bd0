# A snapshot overwrote the only in-sync standby (7.17, fixed)

Found by an independent model tester of the core. In a group of three with one member down, the standby's disk stalled while unstable
writes wrapped the primary's log. The standby got a snapshot, the primary's disk was lost during it, and no copy remained.

**Cause.** Only a group of two kept its copy during a snapshot. `may_overwrite` assumed that a replica which needs one in an
established epoch lacks committed entries, but uncommitted ones can wrap the log.

**Fix.** `must_keep_store` holds for every standby that is in sync or reaches no other in-sync standby. It also keeps its disk ID until
the last chunk, so after an interruption it takes over without an administrator.

**Test.** `group/snapshot_overwrites_only_in_sync_standby`. It detects the snapshot in the log, since the disk ID no longer changes then.

**Cost.** Such a snapshot does not resume, and needs free space for the changed blocks.
