# A terminated restore began to overwrite files

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** Stable data was replaced after the command had exited.
- **Cause:** The server noticed the closed connection only at a progress line.
- **Fix:** It tests the connection every 20 ms, and before it first changes an existing file.
- **Tests:** `terminated_restore_continues`.
- **Cost:** None.
