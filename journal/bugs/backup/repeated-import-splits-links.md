# A repeated import split a hard link

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A new link that sorted before the imported name became a file of its own.
- **Cause:** Inodes were learned in the order of the copy.
- **Fix:** A first pass over the stored names finds them.
- **Tests:** `repeated_import_splits_hard_link`.
- **Cost:** One more lstat for each stored name.
