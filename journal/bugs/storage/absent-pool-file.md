# A start without the pool's file destroyed files

**Found by.** Independent testers of the store and of the operator's tools.

**Symptom.** After one start or `check` while `blocks/` was not mounted, the files in the log stayed
unreadable.

**Cause.** Only the directory had to exist. The replay created a new `blocks/0`, and a checkpoint referred to
it.

**Fix.** Loading a checkpoint fails if a pool file with used blocks is absent.

**Test.** `store/absent_pool_file_loses_files`, `operator/check_with_absent_pool_destroys_files`.

**Cost.** If the file is lost for good, the operator must create it empty. The error says so.
