# A file that was deleted during a read outage kept its space (5.20)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** Its blocks stayed allocated until `check`.
- **Cause:** The release skipped the blocks below an unreadable index node, and forgot the node.
- **Fix:** When a file's last version is erased, unreadable nodes stay allocated in a list in memory, which
  maintenance retries. State: fixed for that case.
- **Remains:** Truncated and replaced blocks, files with other versions, and a restart before the retry. There
  another version may free a block that it shares with the listed node, so the retry could free it twice and
  destroy another file.
- **Failed attempt:** The eraser kept a version queued while a node of it was unreadable. `--truncate` passed, but two tests of
  `RandomDamageTest` had not finished when the run ended at 70 s. A permanently damaged node would block all later erasures.
  That needs a retry queue of its own, which was not written.
- **Tests:** `deletion_in_read_outage_keeps_space`; open: its `--truncate`.
- **Cost:** That path reads each node twice, the second time from the page cache.
