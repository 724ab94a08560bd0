# A listing ended early, with success, when its snapshot was deleted (41.4)

- **Found by:** An independent tester of `.snapshot`.
- **Symptom:** `readdir` returned some of 1,500 entries and no error.
- **Cause:** The mount turns a stale directory into `ENOENT`, which the C library takes for the end. That is right for a removed directory, because it was empty.
- **Fix:** Below `.snapshot` the error stays `ESTALE`. State: fixed.
- **Test:** `operator/deleted_snapshot_truncates_listing`.
