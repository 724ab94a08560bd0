# An export hid that a file was partly restored

An independent model tester of the restore marks found it (6.33).

- **Symptom:** after a killed `restore --path`, `export` wrote the mixed file and exited with 0, while
  `backup` named it and exited with 1.
- **Cause:** the export did not read the restore marks, and a plain tree cannot carry them.
- **Fix:** it copies the file as before, and names it as a problem. Nothing else was attempted.
- **Test:** `operator/copy_of_partly_restored_file_is_lockable --export`.
- **Cost:** one read of the recovery records, not measured.
