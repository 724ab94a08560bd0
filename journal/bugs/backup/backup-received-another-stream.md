# A backup saved another backup's stream

- **Fault:** 72.9, found by the model tester "operator's tools".
- **Symptom:** Of two commands that were each PID 1 of a container, the plain one exited with 0 and held the other's old snapshot.
- **Cause:** The socket was named by the PID, and a complete stream outweighed the failure of the command's own request.
- **Fix:** The name is random, and a failed request fails the command.
- **Test:** `operator/backup_receives_other_backup`.
