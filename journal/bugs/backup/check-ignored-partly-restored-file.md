# `check` passed a store with a partly restored file (44.4)

- **Symptom:** found by reading. After a killed `restore --path`, `check` exited with 0, although the file gives `EIO` to every client.
- **Cause:** it did not read the restore marks.
- **Fix:** it names each marked file as a problem.
- **Test:** `operator/copy_of_partly_restored_file_is_lockable --check`.
