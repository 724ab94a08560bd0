# `sendfile` returned zeros that the file never had (62.6)

**Found by:** An independent model tester who followed a lead. Beside a truncation to 8 KiB, `sendfile` returned 64 KiB with 57,344 zeros.

**Cause:** The kernel fills a short page read with zeros and lowers its size. It omits the second step if any attributes have arrived during the read.

**Fix:** If the kernel's size may exceed the end of a short read, the mount reads that size before it replies. While it is larger, the mount reports the current size and repeats the read.
Nothing waits for that report: the kernel takes the size, and then waits for the very pages that the read has locked. After 14 repetitions in 16 s, the read fails. That [deadlocked with a local truncation](short-page-read-blocked-truncation.md).

**Rejected:** Failing the read gives SIGBUS or `EIO` for bytes that exist. An ordinary refresh would wait for the read, which would wait for it.

**Test:** `core/sendfile_returns_zeros_beside_truncation`.

**Cost:** One lookup within the mount for such a read, and a round trip or more if the file has shrunk. A detached mount cannot read the size, and replies as before.
