# Unstable writes outran the standbys (85.2, 85.4)

**Found by** a model tester. 0.5.0 does the same.

**Symptom.** On a network of 1 Gbit/s, one program's unstable writes delayed another's stable write of 6 bytes by up to 4.6 s. With three such programs the standbys fell
a whole log behind, and their catch-up by snapshot ended every backup on them.

**Cause.** Only the log's size bounded the uncommitted bytes, and the log commits in order.

**Fix.** Writes wait while 32 MiB of a primary's log are uncommitted. The same stable write then took at most 0.58 s, and both backups completed (one run each).

**Cost.** One writer's unstable writes to three members on three busy cores made 145, 148 and 171 MiB/s, against 161, 136 and 164 MiB/s in alternate runs without the limit. The close was not measured.
A group whose commits take 100 ms is limited to 320 MiB/s. A standby that is no voter, or that a majority does not need, can still fall a log behind.

**Tests.** `operator/bulk_writer_fails_backup_on_primary --other-writer`, `operator/bulk_writers_fail_backup_on_standby`, `WritesWaitForTheStandbysBeyond32Mebibytes`
