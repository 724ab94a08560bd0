# ACCESS and the errors of extended attributes showed uncommitted changes (60.14)

**Found by.** A model tester of earlier leads.

**Symptom.** SETXATTR gave EXIST, REMOVEXATTR gave NOXATTR and ACCESS showed a new mode, and a crash undid the changes behind
them.

**Cause.** These replies did not opt in to a wait for the log.

**Fix.** A reply waits by default. See [replies-wait-by-default](../../design/state/replies-wait-by-default.md).

**Cost.** ACCESS waits for a pending change of the size or the attributes, as GETATTR does.

**Tests.** `wire/reply_shows_change_that_crash_undoes`, `UncommittedReadTest.AccessWaitsForAChangeOfTheModeButNotForAnOverwrite`.
