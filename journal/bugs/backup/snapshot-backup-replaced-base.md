# A snapshot's backup replaced the base of newer increments (6.35)

- **Found by:** An independent model tester, as an unconfirmed lead.
- **Symptom:** The command exited with 0, and the newest state could no longer be restored.
- **Cause:** A new backup was assumed to supersede the chain of the file that it replaces.
- **Fix:** With `--snapshot`, the command refuses if an increment beside the file needs it and is newer than
  the snapshot. State: fixed.
- **Failed attempt:** Refusing every newer file broke the plain reuse of one name for several snapshots.
- **Tests:** `snapshot_backup_replaces_newer_chain`, also with `--after-base`.
- **Cost:** The headers in the directory are read.
