# Health was ok on a stalled disk

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A write hung for 40 s with no problem or warning.
- **Cause:** Nothing observed the store's progress.
- **Fix:** The sampling thread asks for a durability and a writability callback. Ten samples without both
  are a problem.
- **Tests:** `health_ignores_stalled_disk`.
- **Cost:** Two callbacks a second.
