# A handover ends a backup on the primary (67.11, open)

A model tester found it.

**How it shows.** During a stalled backup, 140 MiB are overwritten on disks of 260 MiB. The blocks that the backup keeps fill only the primary's disk. The primary hands over, and closes its store, which ends the backup with an error.

**Failed attempt.** The primary did not hand over for a full disk. The backup then succeeded, in one run. But 45 of the 140 overwrites got `ENOSPC` with either build, and the handover is what ends those refusals.
Without it they last until the backup ends, which can be hours, although two members have space. A failed backup with a clear error is the smaller harm, so the change was not kept. It also does nothing for other handovers.

**What a fix needs.** The view would have to survive the reopening of the store, or the command would have to resume on the new store. The first cannot hold while the disk is full, since a standby must free those blocks to follow.

**Case.** `operator/writers_fail_backup_on_primary`.
