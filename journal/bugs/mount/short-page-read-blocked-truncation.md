# A short page read and a local truncation waited for each other (73.1)

**Found by:** An independent model tester of the fix of [62.6](short-page-read-returned-zeros.md), which caused it. Two mounts truncated a file that a third process read through the page cache.
The calls and unrelated locks took 16 s, and a mapping of a byte that always existed got SIGBUS.

**Cause:** The mount kept the read's pages locked until the kernel had the lower size. The kernel takes no size until a local truncation ends, and that waits for those pages.

**Fix:** The read stops waiting after two reports of the size have returned during such a call. A readahead then fails, and the kernel repeats it page by page. The last page with data is answered;
a local disk too can show zeros in its rest. A page wholly past the end fails, but only once the server has answered the local call, whose result can make that page exist.

**Rejected:** Answering every such read gives whole pages of zeros again. Failing every one gives SIGBUS for bytes that exist.

**Tests:** `mount/mapping-fails-beside-truncations`; `mount/short-page-read-blocks-truncation`, also with `--mapping` (longest call 0.3 s, one run each at a load of 190).

**Cost:** For a page past the end, SIGBUS is right, but `sendfile` should return 0 and gets `ETIMEDOUT`. A reply can only be zeros or an error there.
Beside two mounts that truncated the file without pause for 25 s, that happened in 3 of 4,370,823 copies.
