# `import --overwrite` replaced a locked file

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** Its holder lost all its locks at the next start.
- **Cause:** The import ignored the recovery records.
- **Fix:** A file that a record names is reported and kept.
- **Tests:** `import_overwrites_locked_file`.
- **Cost:** Such a file must be replaced through a mount.
