# A test removed a history before any checkpoint referred to it (10.6)

**Found by.** A full CI run of 0.3.0.

**Symptom.** `AMemberRepairsItsSnapshotHistoryWhileItSeedsAnother` read the right data, but no member logged damage or a
repair.

**Cause.** From reading only, because the failure did not repeat: no checkpoint referred to the removed file yet.

**Fix.** The test waits for two checkpoints of that member first.

**Cost.** Its limit for seeding grew from 60 s to 4 minutes, after it timed out at file 1,730 of 2,100 under TSan on an
overloaded host. Two independent model testers note that this limit is less strict.

**Second failure.** Under TSan at a load near 200, the primary handed over, and member 0 seemed to write no checkpoint in 50 rounds. The test was wrong:
only a primary has `rangefs_checkpoints_total`, and it took the missing metric for 0. With SIGSTOP on member 0 before or after the second
round of writes, it failed in 2 of 2 runs. It now moves the primary back and counts again, within the same 50 rounds, and passed both.
