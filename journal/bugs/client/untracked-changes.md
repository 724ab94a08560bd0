# Two changes that the barrier did not track

**Found by.** Independent model testers of the library and the cluster.

**Symptom.** An unlock overtook an asynchronous truncating open. The write of `write_and_unlock` landed
after a revocation in another group.

**Cause.** Neither was in `PendingChanges` from the start of its call.

**Fix.** Both are, as are creations and all changes of attributes. An open with a first lock delays no
unlock, because it may be waiting for that unlock.

**Tests.** `ChangeFenceTest`, and the fault cases 1.6.

**Cost.** An asynchronous truncating open that waits for a recall delays the client's unlocks. Python's
opens are asynchronous.
