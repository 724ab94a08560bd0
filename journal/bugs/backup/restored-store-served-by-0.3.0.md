# A 0.3.0 server gave a restored store no grace period (6.5)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** Two clients held one lock.
- **Cause:** 0.3.0 erases a client record that names no file.
- **Fix:** The record of a restored store names every regular file. 0.3.0 cannot read its identity, so it
  keeps those files in grace for the lease that the backup records. This version and `import` ignore the list.
  State: fixed.
- **Tests:** `whole_restore_grants_held_lock --serve-with-release`.
- **Cost:** One row for each file during the first lease.
