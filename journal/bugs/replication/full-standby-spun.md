# A standby with a full disk ignored SIGTERM and never rejoined (5.23)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** It used a whole core, and stayed out of sync after the only file was deleted.
- **Cause:** A full store calls its writers back at once, so the timeout of the append never elapsed. The
  deletion was in the log behind writes that did not fit.
- **Fix:** That wait has a deadline, a pause and the stop token. Such a standby asks for a snapshot once it
  has left the in-sync set and the primary's data fits. State: fixed.
- **Tests:** `group/full_standby_ignores_sigterm`, also with `--delete`.
- **Cost:** A snapshot instead of the log.
