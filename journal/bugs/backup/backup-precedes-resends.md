# A backup after a restart lacked visible unstable writes

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** A write that another client had read was missing from the backup.
- **Cause:** Its client had not resent it yet.
- **Fix:** Backups and snapshots on a serving server wait while files are in grace. A standby does not know
  of the primary's grace period, so it remains affected: `standby_backup_precedes_resends`.
- **Tests:** `known_10_backup_lacks_unstable_writes`,
  `ABackupAndASnapshotWaitForAClientThatMayResendWrites`.
- **Cost:** An absent client delays them until the grace period ends.
