# Opens stalled beside a repeated `fallocate` (3.29)

**Found by:** An independent model tester of the mount, 120 ms from the server. It showed in about half of the runs.

**Cause:** The refresh of an open, and that of its GETATTR, made up to 100 lookups while the kernel ignored sizes.

**Fix:** That of [62.12](fstat-stale-during-truncation.md): they stop at the first one, and wait for an update under the inode's lock.

**Test:** `mount/open-stalls-beside-fallocate` passed 9 of 9 runs.
