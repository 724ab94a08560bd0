# A standby's backup did not wait for resent writes (6.13)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** After a failover, it lacked an unstable write that had been visible.
- **Cause:** A standby did not know of the primary's grace period.
- **Fix:** A primary that starts with files in grace logs a client record, and erases it when every client is
  resolved. The backup waits while it exists. State: fixed, once the primary has this version.
- **Remains:** No fix can exist for a crashed server's directory: the writes are only in the clients' memory,
  and were never promised to be durable. That backup is an exact earlier state with every stable write.
- **Tests:** `standby_backup_precedes_resends`, which now also requires the backup to end and to have the
  write.
- **Cost:** An absent client delays the backup until the grace period ends.
