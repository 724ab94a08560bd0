# A restore of a SQLite database alone omitted its journal

- **Fault:** 74.2, found by a model tester of the fix of 67.2.
- **Symptom:** Status 0, with half a transaction applied or a committed one missing.
- **Cause:** The check looked for journals only on the server, not beside the source.
- **Fix:** The restore refuses, and says to restore the directory. Restoring the journal unasked would change a file outside `--path`.
- **Test:** `operator/restore_omits_journal_of_source`, also `--wal`.
