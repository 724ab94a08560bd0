# One bulk writer made backups on the primary fail (85.3)

**Found by** a model tester. The fix that keeps uncommitted writes out of a backup caused it, so no release has it.

**Symptom.** On a network of 1 Gbit/s, with one program's unstable writes, 2 of 4 backups failed: "has changes that its group has not committed".

**Cause.** The backup waited 3 s for its position, and the uncommitted log took 4 to 5 s to send.

**Fix.** The 3 s start again at each commit.

**Test.** `operator/bulk_writer_fails_backup_on_primary`
