# A long chain exceeded the descriptor limit

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** The restore failed with EMFILE.
- **Cause:** All backups are open at once, and only `serve` raised the soft limit.
- **Fix:** The transfer commands raise it too.
- **Tests:** `many_backups_exceed_descriptor_limit`.
- **Cost:** None.
