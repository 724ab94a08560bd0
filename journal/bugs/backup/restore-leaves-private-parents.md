# A repeated restore left directories private to root

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** The owner got EACCES after an interrupted restore was repeated.
- **Cause:** An ancestor got its owner last, and a repetition leaves existing ancestors alone.
- **Fix:** It is completed under a temporary name and then renamed.
- **Tests:** `repeated_restore_leaves_parents_private`.
- **Cost:** One rename.
