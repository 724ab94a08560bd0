# A restore left two links as two files

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** One link had been replaced by a rename.
- **Cause:** Several existing files could have one source.
- **Fix:** One of them is written, preferably the original, and the other names become links to it.
- **Tests:** `restore_leaves_hard_link_split`.
- **Cost:** None.
