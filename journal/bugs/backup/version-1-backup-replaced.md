# An empty store's backup replaced a backup of 0.1.0

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** After a reinstallation, the nightly job destroyed the only backup.
- **Cause:** Format 1 has no header, so the store IDs were not compared.
- **Fix:** The ID is read from the file's operations.
- **Tests:** `empty_store_replaces_version1_backup`.
- **Cost:** None.
