# Text after a backup prevented its restore

- **Found by:** An independent model tester of the fixes to backup and restore.
- **Symptom:** An intact backup, followed by old bytes as on a reused device, "holds more than one backup".
- **Cause:** The [search for a second backup](several-backups-in-one-pipe.md) matched the words
  `rangefs backup`, which any backup script contains.
- **Fix:** It matches only complete signature lines.
- **Tests:** `trailing_text_prevents_restore`.
- **Cost:** None.
