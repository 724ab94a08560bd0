# Readers saw an interrupted restore (6.8)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** A reader without a lock got two versions within a file, and any reader got restored files
  beside unrestored ones.
- **Cause:** A [mark](partly-restored-files.md) stopped only locks, and lasted only for its own file's
  rewrite.
- **Fix:** READ of a marked file gets NFS4ERR_DELAY while the restore has it open, and NFS4ERR_IO afterwards.
  The restore compares all files, marks those that differ, rewrites them, and only then erases the marks. A
  marked file can no longer be copied, so `admin accept-partial-restore` erases marks. State: fixed on this
  version's server.
- **Remains:** Missing files stay missing until the repeat, and names that are replaced instead of rewritten,
  such as symbolic links, have no mark.
- **0.3.0** discards the marks. While the applied state has one, the header of `metadata` therefore has version 4,
  which 0.3.0 refuses. That costs one sync at the first mark and one after the last. The header trails the log, so a server
  that stops before it applies the first mark leaves no protection; that has no case. Attempts to reach the fault by a
  failover to 0.3.0 failed: this version's primary did not serve with such a member in sync.
- **Tests:** `known_15_interrupted_restore_is_visible --unlocked` and `--concurrent`,
  `interrupted_restore_mixes_files` and its `--serve-with-release`, which now accepts a refusal of the store.
- **Cost:** Files that differ are compared twice, and their readers wait for the whole restore.
