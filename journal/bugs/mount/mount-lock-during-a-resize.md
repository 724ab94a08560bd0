# A grant during a truncation or fallocate left a stale size

**Found by:** An independent model tester of the mount's fixes (fault 3.25, severity 1). Under a lock, `sendfile` missed the previous
holder's append, while another process on the mount was in `fallocate`. Since readable opens watch the size, two mounts that
truncated one file also waited for each other: 1 s for each call at a round trip of 10 ms.

**Cause:** The kernel ignores all sizes during those calls. The refresh made 100 lookups, and then reported success.

**Fix:** The refresh stops at the first ignored size. Its update releases the writer, waits for the inode's lock and runs again.
Grants to the file's users wait for it.

A second model tester called `fallocate` in a loop. The update then gave up after 100 calls: locks took up to 5.9 s, and the size
could still be stale. From its third wait on, the update now runs while the mount's own `removexattr` holds the inode's lock, for up
to 1 s. In the same load, a locked transaction then took up to 0.33 s. The update still gives up after 100 waits.

**Tests:** `mount/lock-during-fallocate-has-stale-size` and `mount/lock-during-repeated-fallocate-has-stale-size`.

**Cost:** Such a grant waits for the call. Without a lock, the size stays stale until just after it (3.9). The two mounts made 12
truncations in 4 s before, on a disk, and 165 after, on tmpfs.
