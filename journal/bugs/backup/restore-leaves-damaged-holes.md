# A restored file still gave EIO

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A shortened sparse file with a damaged index node was restored with status 0, and was
  unreadable past its former end.
- **Cause:** Holes were cleared only up to the former size.
- **Fix:** They are cleared up to the restored size.
- **Tests:** `restore_leaves_damaged_block`.
- **Cost:** One more seek.
