# Backups and snapshots hid that a file was partly restored

- **Found by:** An independent model tester of the fixes to backup and restore.
- **Symptom:** After a killed restore, the next backup replaced the intact one with status 0. A restore from
  it, or from a snapshot, gave a locking reader a mixture of two versions.
- **Cause:** The [marks](partly-restored-files.md) are client records, which neither copy has.
- **Fix:** A backup includes the marks, names those files, and keeps an existing backup. Both kinds of restore
  keep the mark; earlier versions ignore its row. Marks in snapshots would change the store's format, so
  `create-snapshot` fails while one exists.
- **Tests:** `copy_of_partly_restored_file_is_lockable`, also with `--whole` and `--snapshot`.
- **Cost:** A backup or snapshot during a live restore can exit with 1.
