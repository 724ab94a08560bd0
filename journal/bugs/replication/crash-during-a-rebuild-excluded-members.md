# A power loss during the recovery from etcd's loss kept intact members out (76.3)

Found by a model tester of the fixes. It is a regression from the fix of [65.4](returning-member-erased-acknowledged-writes.md).

**Cause.** The first primary had streamed its epoch record, and lost it. The standbys' logs then continued past a fork at which epochs were skipped, which counted as a conflict.

**Fix.** That rule spares a log that has skipped those epochs too, and has no epoch ID after the fork: it has never served since. A position that it knows to be committed still counts.

**Test.** `group/crash_during_etcd_recovery_excludes_members`, `TheFirstEpochOfANewStartConflictsOnlyIfItHasServed`.
