# A restore from a backup left no audit event

**Found by** an independent model tester of the operator's tools.

**Cause.** `restore FILE --path` runs in the operator's process and sent no audited command.

**Fix.** Before its first change it sends the command `restore-backup`, with its paths and its operator.

**Test.** `operator/restore_from_backup_is_not_audited`.

**Cost.** One request. A later failure of the restore is not audited.
