# A restore kept a later SQLite WAL beside the restored database

- **Fault:** 67.2, found by the model tester "leads".
- **Symptom:** Status 0 and no message; `integrity_check` then failed.
- **Cause:** Later files are kept by design, and SQLite applies a `-wal` or `-journal` file to whatever database has that name.
- **Fix:** After taking its locks and before any change, the restore refuses if a source file has SQLite's header and such a file, not empty, would stay beside it. That includes the restore of the
  database alone. It also names every later file that it keeps.
- **Rejected:** Deleting the journal: it may hold the only copy of later transactions. Matching by name alone: it would refuse `sales` beside `sales-journal`, which an accounting firm may well have.
- **Test:** `operator/restore_keeps_later_sqlite_wal`, which accepted a mere mention of the file and now requires an intact database.
