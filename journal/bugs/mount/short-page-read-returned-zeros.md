# `sendfile` returned zeros that the file never had (62.6)

**Found by:** An independent model tester who followed a lead. Beside a truncation to 8 KiB, `sendfile` returned 64 KiB with 57,344 zeros.

**Cause:** The kernel fills a short page read with zeros and lowers its size. It omits the second step if any attributes have arrived during the read.

**Fix:** If the kernel's size may exceed the end of a short read, the mount reads that size before it replies. While it is larger, the mount reports the current size and repeats the read.
Nothing waits for that report: the kernel takes the size, and then waits for the very pages that the read has locked. After 14 repetitions in 16 s, the read fails. That [deadlocked with a local truncation](short-page-read-blocked-truncation.md).

A mount that `umount -l` has detached has no path into itself, and at first replied as before. It now reads and reports the size through a descriptor of any process in `/proc`.
If none is visible, it answers only the last page with data, and fails the pages past it.

**Rejected:** A clone of the mount would be such a path, but would keep a detached mount from ending. Failing the read gives SIGBUS or `EIO` for bytes that exist. An ordinary refresh would wait for the read, which would wait for it.

**Test:** `core/sendfile_returns_zeros_beside_truncation`, also with `--detached`.

**Cost:** One lookup within the mount for such a read, and a round trip or more if the file has shrunk. A detached mount scans `/proc` instead.
