# A restart undid a revocation (2.1)

**Found by.** Independent model testers of the core, of groups and of the operator's tools.

**Symptom.** `admin revoke` succeeded. After a restart or a switchover the client reclaimed its lock and wrote.

**Cause.** A fence was a flag in memory. The recovery record stayed valid until the lease ended. `revoke --pid` was a
callback and a timer, both in memory too. A request that was parked at the fence also went on.

**Options.** Erasing the record is wrong: the fenced client may still grant locks locally, so its files must stay in
grace. Letting its successor adopt the record, with a flag, needs a rewrite of the record between RECLAIM_COMPLETE and
the first open. Neither was built.

**Fix.** `fence_client` stores the identity with version 2. Such a record is never adopted; it keeps its files in grace
until the same owner's RECLAIM_COMPLETE or the end of the period. Earlier releases take version 2 for unreadable, which
is as safe. An unanswered process revocation has the same mark. The command waits until the mark is durable, and `revoke
--pid` succeeds only after the mount's answer (6.12). Every operation checks the fence.

**Tests.** `LastingRevocationTest`, and the cases of 2.1. `CallIsNotReportedMissingWhileItCanStillExecute` expected a
fenced client's parked removal to execute. It now expects that the call is reported missing and that the file exists.

**Cost.** One log sync for each revocation. A crash between `revoke --pid` and the answer revokes the whole mount.
