# A restore that had lost its locks erased another restore's mark

- **Fault:** 72.7, found by the model tester "operator's tools".
- **Symptom:** A restore was suspended for over a lease, a second one was interrupted in mid-file, and the first was continued. A client then read two versions under a lock.
- **Cause:** After any failure a restore erased the marks of the files that it had not begun, and the server changed a mark for any caller.
- **Fix:** Each restore has a client name of its own, and the server changes a mark only while that client has the file's lock. `accept-partial-restore` is refused while a restore runs.
- **Mistake:** The refusal first lasted for the restore's lease, so a killed restore blocked the command for 90 s. The full test run showed that (6.40).
  Now it needs a connection. A cut-off restore that returns still has its lock, so it finishes a file that the operator has accepted in any state.
- **Test:** `operator/revoked_restore_clears_marks`.
