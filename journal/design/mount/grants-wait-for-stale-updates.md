# Which updates a grant waits for

A lock in one file can guard any other, for any process. But an update of the kernel's pages or size can wait for a stopped client, and
[must not stall every lock](slow-files.md). So a grant used to skip a slow update unless the locker had its file open. Model testers showed three wrong
answers from that (62.4, 62.5, 62.11).

| Option | Result |
|---|---|
| Wait for every update | Not built. One page fault that waits for a grace period would stall all locks of the mount. |
| Skip a drop only while a page read blocks it | Not built. The pages after that one stay cached: `mount/blocked-page-read-beside-lock --overwrite` shows them on 0.5.0. |
| Wait while a program can see old data, and apply what is possible beside the blocked call | Chosen. |

An update records whether the size and the pages are still stale, and a timer examines each one that is late.

| It waits for | The mount |
|---|---|
| A page read | Drops all other pages from another thread, and sends that read again once it has a result. |
| A page read, within a refresh that changes the size | Compares the kernel's size with the server's. The kernel takes the size before it waits. |
| The inode's lock, which a blocked write or `chmod` holds | Refreshes again. That call's request shows that the earlier ones can undo nothing. |
| A truncation, `fallocate` or copy | Lets the grants wait. The kernel takes no size. |
| A write-back, for 1 s | Lets only the file's users wait, as before. A dirty page cannot be dropped. |
| Another group that is down | Drops the pages, and [raises the size past every offset](../../bugs/mount/other-process-mapping-stale-after-grant.md#a-file-in-a-group-that-is-down) unless the file is open for writing. |

My first version lacked the second row. A forced case then showed a lock that timed out at 20 s, where 0.5.0 granted it at once, over old bytes and zeros.
The last two rows were what remained of the old rule, until [a later fix](../../bugs/mount/grant-skipped-writable-file.md).
