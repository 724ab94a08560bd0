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
  such as symbolic links, have no mark. A 0.3.0 server discards the marks. That program cannot be made to obey
  them, only to refuse the store, by a log row that it takes for corruption. That row would stop every 0.3.0
  standby at the first restore during an upgrade, so it was not attempted.
- **Tests:** `known_15_interrupted_restore_is_visible --unlocked` and `--concurrent`,
  `interrupted_restore_mixes_files`; open: its `--serve-with-release`.
- **Cost:** Files that differ are compared twice, and their readers wait for the whole restore.
