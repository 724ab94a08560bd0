# A revoked mount reopened a file as another user (62.24)

**Found by:** A model tester. The remaining user's descriptor gave `EIO`, although a new open worked.

**Cause:** One OPEN asked for the union of all accesses, with the credentials of whoever had widened it last.

**Fix:** A file counts its opens by caller. The reopen tries those callers in turn, each for its own access: first for reading, and then for writing.

If a user who still had the file open for writing had lost that permission, and no other writer had it open, all descriptors of the file still failed.
The file now stays open for reading. That writer's changes and exclusive locks fail with `EACCES`, until another open for writing succeeds.

A later model tester found that this missed a reader with the writer's credentials (83.2), as in one process or any library client: it got one attempt, for
both kinds of access. If it has a read-only open, it is now also tried for reading alone.

The first attempt did that for every caller. A file with only a read-write open then gave `EACCES` for ever, instead of being lost so that its program
opens it again, and the simulator failed in 7 or more of 2,100 seeds. It also showed that a call which was pending during the reopen gave `EBADF`, for
NFS4ERR_OPENMODE. That status now gives `EACCES`, as later calls do.

**Cost:** One allocation for each open file.

**Test:** `mount/reopen_uses_another_users_credentials`, also with `--write-only` and `--remaining-writer`; `mount/reopen_fails_readers_of_refused_writer`.
