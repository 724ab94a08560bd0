# The wall clock chose between the backups of two histories

- **Symptom:** After the rollback of a data directory together with its clock, `restore /backup/*` restored the abandoned history, and exited with 0.
- **Cause:** The backup with the highest log position counted as the newest unless another had a later time.
- **Fix:** Each backup that is not needed must have an epoch ID that the chosen one lists. Otherwise the command names both and restores nothing.
  A later time still refuses too, which covers backups without IDs. For a rollback within one epoch, see `../../design/storage/epoch-ends.md`.
- **Cost:** After a whole restore of an older backup, the backups that it abandoned must be left out of later restores. Nothing but a clock orders
  two branches, and one test relied on that. The rows of unneeded backups are now read.
- **Limit:** Two backups of 0.4.0 or earlier have no IDs, so only their times can reveal a rollback.
- **Test:** `RefusesTwoHistoriesAlsoIfTheClockWasRolledBack`.
