# Another process's mapping was stale after a grant (62.5)

**Found by:** An independent model tester of the mount. A worker read the old record through its mapping, under its coordinator's lock.

**Cause:** After 10 ms, a grant waited for a drop of pages only if the locker itself had the file open or mapped.

**Fix:** Every grant [waits while an update is stale](../../design/mount/grants-wait-for-stale-updates.md). A drop that a page read blocks is made around that read, which is then sent again.

**Tests:** `mount/worker-mapping-is-stale-under-coordinator-lock`, `mount/blocked-page-read-beside-lock`, and `CacheCoherenceTest.GrantDropsAnotherProcessesPagesAroundABlockedRead`.

**Cost:** A long drop delays every lock on the mount. A page read that is pending 10 ms into a drop is sent twice.

## A file in a group that is down

A grant does not wait for another group's outage unless the locker uses a file there, so other processes kept the old size: `sendfile` returned 0 for an appended record.

**Fix:** No notification lowers a size, but `FUSE_NOTIFY_STORE` raises one. Before such a grant, the mount stores one byte at offset 2^62 - 1 of each of those files.
`sendfile` and mappings then request a page at any offset, and wait for the group. Its first answer restores the size.

**A wrong guess:** The first draft marked those sizes as stale at once. By reading, that would have sent each later local lock through the revalidation, and made the file's own users wait for the outage.

**What remained,** until [a later fix](grant-skipped-writable-file.md): A file that is open for writing on the mount is left out. The kernel takes an append's offset from its size and keeps it as the file position, so `lseek`
would return 2^62. Any writable descriptor can append, through `F_SETFL` or `RWF_APPEND`, which send no request. The case of a write-back that blocks for 1 s is unchanged.

**Tests:** `cluster/size_is_stale_under_another_process_lock`, and `CacheCoherenceTest.SizeInAnUnreachableGroupExceedsEveryOffsetUntilThatGroupAnswers`.
