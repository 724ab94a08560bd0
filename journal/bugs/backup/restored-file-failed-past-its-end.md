# A restored file gave EIO once it grew (6.9)

- **Found by:** An independent model tester of the operator's tools, in random runs.
- **Symptom:** After a restore in place, a write beyond the end left a hole that gave EIO. A plain append did
  not show it. The random runs were not repeated.
- **Cause:** The children of a damaged index node become lost pointers, also past the end of the file, where
  only a truncation clears them.
- **Fix:** A rewrite that has not shortened the file ends by extending it by a byte and truncating it. State:
  fixed.
- **Tests:** `restore_leaves_damaged_block --extend`.
- **Cost:** Two more requests for each rewritten file.
