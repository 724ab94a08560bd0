# One damaged history prevented the restore of a whole snapshot (5.11)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** `restore --snapshot NAME --path /` restored nothing.
- **Cause:** The plan ended at the first unreadable row.
- **Fix:** That file or directory is left out and named as a problem. State: fixed for the restore.
- **Remains:** The file's old versions have no other copy, so nothing can recover them. The snapshot's backup
  fails with a clear error and replaces nothing.
- **Failed attempt:** With a view that skips the unreadable history, the backup exited with 0 and named no problem. Only
  its restore reported the missing file. The format cannot record a file whose type and size are lost, so such a backup
  would replace a complete one unnoticed.
- **Tests:** `damaged_history_prevents_tree_restore`; open: `known_12_damaged_history`.
- **Cost:** None.
