# A killed backup left its partial file

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** `.partial-*` files accumulated.
- **Cause:** Only a destructor removed them.
- **Fix:** Termination signals remove the file, and the next backup to that name removes unlocked unfinished
  ones. O_TMPFILE was rejected because network destinations lack it.
- **Tests:** `known_58_killed_backup_leaves_partial_file`,
  `RemovesThePartialFileOfAKilledBackupButNoOtherFile`.
- **Cost:** None.
