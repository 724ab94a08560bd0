# An absent base prevented the backup

- **Fault:** 67.12, found by the model tester "operator".
- **Cause:** A failed open of the base was an error, unlike the same defect in an earlier file of the chain.
- **Fix:** An absent, truncated or damaged base gives a full backup with a message. A file of another kind, such as a compressed backup, is still refused.
- **Test:** `operator/absent_base_prevents_backup`.
