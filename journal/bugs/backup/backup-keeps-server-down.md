# A backup kept a restarting server down

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A backup that started during a restart held the data directory until it ended.
- **Cause:** Both take the same lock, and neither had priority.
- **Fix:** Each announces itself with a byte lock on the directory. The backup exits when it sees the
  server's, and the server waits for that.
- **Tests:** `backup_locks_out_restarting_server`.
- **Cost:** That backup fails.
