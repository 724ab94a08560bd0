# `accept-partial-restore` missed a file's third link (6.40)

- **Found by:** An independent model tester of the fix of 6.8.
- **Symptom:** The command reported that the path has no partly restored file, although reads gave `EIO`.
- **Cause:** `Store::list_paths` returns two paths by default.
- **Fix:** The command visits every link. State: fixed.
- **Test:** `operator/accept_partial_restore_misses_link`.
