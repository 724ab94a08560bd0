# An import linked unrelated files

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** A file got the bytes of a deleted one with its inode number.
- **Cause:** Links were identified by device and inode alone.
- **Fix:** Size and change time are part of the key.
- **Tests:** `import_links_reused_inode --rewrite`.
- **Cost:** A file whose links change during the import is [reported](import-splits-changed-link.md).
