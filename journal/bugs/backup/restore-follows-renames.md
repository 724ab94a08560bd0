# A live restore overwrote a renamed file

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A program rotated a ledger out of the restored directory, and the restore rewrote it there
  with status 0.
- **Cause:** Names were resolved before the files were locked by handle.
- **Fix:** Every name is checked once all locks are held, and each path again before its file is changed. A
  rename without a lock while that one file is being written counts as following the restore.
- **Tests:** `restore_overwrites_file_renamed_before_its_lock`,
  `ChangesNothingIfADirectoryIsRenamedBeforeItsFilesAreLocked`.
- **Cost:** One lookup for each entry, and one for each component of its path.
