# A damaged index root stalled backups and exports for hours (6.24)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** The backup of a sparse file with 2 MiB of data did not end.
- **Cause:** Every 4 KiB below the node, holes included, got its own repair attempt.
- **Fix:** `get_lost_length` tries one repair of the whole run and returns what is still lost. Backup, export
  and the restore from a snapshot skip that. Both restores from a backup merge adjacent lost ranges. State:
  fixed.
- **Tests:** `damaged_sparse_file_stalls_backup`, which now also exports and restores.
- **Cost:** One more index search for each MiB.
