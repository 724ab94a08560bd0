# A file that was deleted during a read outage kept its space (5.20)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** Its blocks stayed allocated until `check`.
- **Cause:** The release skipped the blocks below an unreadable index node, and forgot the node.
- **Fix:** When a file's last version is erased, unreadable nodes stay allocated in a list in memory, which
  maintenance retries. State: fixed for that case.
- **Remains:** Truncated and replaced blocks, files with other versions, and a restart before the retry. There
  another version may free a block that it shares with the listed node, so the retry could free it twice and
  destroy another file. A durable list that takes part in the sharing test was not attempted.
- **Tests:** `deletion_in_read_outage_keeps_space`; open: its `--truncate`.
- **Cost:** That path reads each node twice, the second time from the page cache.
