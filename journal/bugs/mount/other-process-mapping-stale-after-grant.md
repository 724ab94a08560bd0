# Another process's mapping was stale after a grant (62.5)

**Found by:** An independent model tester of the mount. A worker read the old record through its mapping, under its coordinator's lock.

**Cause:** After 10 ms, a grant waited for a drop of pages only if the locker itself had the file open or mapped.

**Fix:** Every grant [waits while an update is stale](../../design/mount/grants-wait-for-stale-updates.md). A drop that a page read blocks is made around that read, which is then sent again.

**Tests:** `mount/worker-mapping-is-stale-under-coordinator-lock`, `mount/blocked-page-read-beside-lock`, and `CacheCoherenceTest.GrantDropsAnotherProcessesPagesAroundABlockedRead`.

**Cost:** A long drop delays every lock on the mount. A page read that is pending 10 ms into a drop is sent twice.
