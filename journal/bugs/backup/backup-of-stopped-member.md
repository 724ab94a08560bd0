# A stopped standby's backup replaced a newer one

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** The nightly backup on a dead standby exited with 0 and went back several days.
- **Cause:** The offline path ignored that the directory belongs to a group.
- **Fix:** The backup is still written, since it may be of the last copy, but is a problem and replaces
  nothing. `export` replaces nothing and works only on stopped servers, so it keeps status 0 and prints a
  note.
- **Tests:** `stopped_standby_backup_is_stale`.
- **Cost:** A backup of a wholly stopped group exits with 1 too.
