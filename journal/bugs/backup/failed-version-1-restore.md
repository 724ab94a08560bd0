# A failed restore of format 1 left a usable empty directory

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** The server started with no files.
- **Cause:** Nothing was installed before the first chunk was verified.
- **Fix:** An empty chunk is installed first.
- **Tests:** `failed_version1_restore_serves_empty_store`.
- **Cost:** The log is created twice.
