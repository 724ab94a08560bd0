# A grant during a truncation or fallocate left a stale size

**Found by:** An independent model tester of the mount's fixes (fault 3.25, severity 1). Under a lock, `sendfile` missed the previous
holder's append, while another process on the mount was in `fallocate`. Since readable opens watch the size, two mounts that
truncated one file also waited for each other: 1 s for each call at a round trip of 10 ms.

**Cause:** The kernel ignores all sizes during those calls. The refresh made 100 lookups, and then reported success.

**Fix:** The refresh stops at the first ignored size. Its update releases the writer, waits for the inode's lock and runs again.
Grants to the file's users wait for it. After 100 such calls in a row it gives up as before, so that they cannot block locks for ever.

**Test:** `mount/lock-during-fallocate-has-stale-size`.

**Cost:** Such a grant waits for the call. Without a lock, the size stays stale until just after it (3.9). The two mounts made 12
truncations in 4 s before, on a disk, and 165 after, on tmpfs.
