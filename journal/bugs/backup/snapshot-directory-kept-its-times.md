# The times of `.snapshot` did not change with its entries

- **Fault:** 68.22, found by the model tester "reports".
- **Cause:** They were those of the live directory.
- **Fix:** They are the time of the last creation or deletion of a snapshot, or of the server's start or promotion if that is later, so nothing more is stored.
- **Test:** `operator/snapshot_directory_keeps_its_times`.
