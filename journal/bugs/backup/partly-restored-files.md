# A locking reader saw a half-restored file

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** After a kill of the restore or the server, a lock was granted on a mixture of two versions.
- **Cause:** Only the restore's own lock protected the file.
- **Fix:** A durable mark precedes a file's first change and is erased after its last. Other clients' locks
  on a marked file fail with EIO, and it is not delegated. An atomic exchange of contents was rejected
  because it needs a new log operation, and marking the whole subtree because an aborted restore would then
  have to be completed. Several files are still not restored atomically, and a server of 0.3.0 discards the
  marks.
- **Tests:** `known_15_interrupted_restore_is_visible`,
  `APartlyRestoredFileCannotBeLockedUntilARestoreCompletes`.
- **Cost:** Two administration calls for each changed file.
