# A restart took audit lines for durable after their sync had failed (44.3)

- **Symptom:** found by reading. Recovery found a record's line in `audit.log`, synced the file, and erased the record from the store.
- **Cause:** Linux marks the pages of a failed sync clean. The line was only in the cache, and the second sync wrote nothing.
- **Fix:** if the store has records, recovery writes the tail that it searches again, in place. If that fails, it appends all records.
- **Rejected:** truncating the file after the failed sync, which a crash can precede; appending every record, which repeats lines after each crash.
- **Cost:** about 4 MiB of writes at most, beyond the records' own size, at a start or takeover that finds records. Not measured.
- **Test:** `wire/failed_audit_sync_loses_event`. A preloaded library fails the sync and records the later writes; no real device failed.
