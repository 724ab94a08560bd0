# A read error of the past failed a later read

- **Fault:** 64.7, found by the model tester "store".
- **Symptom:** `EIO` 10 s after the device had recovered, with nothing in the log.
- **Cause:** A failed load was kept in a table by file and offset for the request that waited for it. The prefetch of a lock has no such request, so the next cache miss took the entry.
- **Fix:** The load passes its result to its callback, and the compound keeps it. The table and its serial numbers are gone.
- **Tests:** `FaultTest.AFailedPrefetchDoesNotFailALaterRead`, `store/past_read_error_fails_later_read`.
