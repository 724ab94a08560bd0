# Pages stayed cached without a watch (3.5)

**Found by:** Independent model testers of the mount and the cluster. Mappings were stale under a lock after a
revocation, and while their replica group was silent. After a restart, `sendfile` never saw appends. Under a delegated
lock file, a size stayed stale.

**Cause:** Nothing renewed a watch that the server had lost. A list that timed out counted as empty. A local grant
skipped the sizes that were marked stale.

**Fix:** Each open starts a new watch generation, and a reconnection renews the watches. A failed list or a lost
connection drops the group's pages, so a mapping waits for its group. A local grant waits for pending updates.

Still open: without a lock, pages are stale until the mount notices a restart, or if it is silent for 1 s. A longer wait
for writers would not close that, since a stopped mount drops no pages while its programs run. The kernel also cuts
`copy_file_range` at its own size before any request. Watching every open file would make each append wait for all
mounts that have it open, with the same 1 s limit. Neither was built.

**Tests:** The cases of faults 3.5 and 3.9 in `tests/faults`.

**Cost:** During an outage, access to a mapping or to a program stored on the mount waits, even for pages that were
cached.
