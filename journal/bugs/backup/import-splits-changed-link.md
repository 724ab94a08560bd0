# An import split a hard link silently

- **Found by:** An independent model tester of the fixes to backup and restore.
- **Symptom:** A file got a further link between the imports of its two names. They became two files, with
  status 0, and a repeated import refused the second.
- **Cause:** The [guard against reused inode numbers](import-links-reused-inode.md) took a new change time for
  another file.
- **Fix:** The two cases cannot be distinguished, so the second name is reported and left out. A repeated
  import links it. Birth times were rejected because a source on NFS may have none.
- **Tests:** `import_splits_changed_hard_link`.
- **Cost:** Such an import must be repeated.
