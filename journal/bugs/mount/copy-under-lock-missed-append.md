# A copy under a lock lacked the previous holder's append (62.4)

**Found by:** An independent model tester of the core. `cp` succeeded with 8,192 of 8,292 bytes while another process of the mount was in `fallocate`.

**Cause:** The kernel ignores sizes during that call. A grant waited for the deferred update only if the locker had the file open, and a later open did not wait.
There was a second cause: the kernel goes on ignoring sizes after the mount's reply, until the caller runs. A refresh that failed 100 times in that interval reported success.

**Fix:** Every grant [waits while an update is stale](../../design/mount/grants-wait-for-stale-updates.md), and so does an open. A refresh that
runs out of attempts after a truncation or `fallocate` is deferred too.

**A mistake:** My first version failed at copy 1,049 of `--no-pause`. A new update was merged into an older one that was still marked as deferred, but no longer stale, so grants waited for neither.

**Tests:** `core/locked_copy_misses_append`, also with `--no-pause` (8 of 8 runs), and `CacheCoherenceTest.GrantWaitsForTheSizeOfAnotherProcessesFile`.

**Cost:** If another client resizes a file while a local `ftruncate`, `fallocate` or `copy_file_range` of it waits for a stopped client, all locks of the mount wait too.
