# A newer backup of 0.1.0 was ignored

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** After a return to 0.1.0, restoring all backups gave old data with status 0.
- **Cause:** Format 1 has no time, so it counted as the oldest.
- **Fix:** Its latest change time stands in, and an unclear order is refused.
- **Tests:** `newest_version1_backup_is_ignored`.
- **Cost:** An unneeded backup of format 1 is read.
