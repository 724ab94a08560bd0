# A rename in the root deadlocked with a write after an eviction (62.8)

**Found by:** An independent model tester of the mount. The write, the rename and every later creation in the root hung, and SIGKILL ended none.

**Cause:** The rename held the root's lock and waited for the file's. The write held that, and its reply was queued behind a refresh, which needed the root's lock to find the evicted private directory.

**Fix:** Three replies wait in a file's queue under the inode's lock: a write's behind a refresh, that of a write with unknown flags, and the drop of written pages. All use `submit_locked_task`, which
ends the wait once a task of the file has not reached the private directory for 250 ms. The write then returns, the second kind fails with `EINTR`, and the drop runs in another queue.

**Rejected:** A plain timeout would also end the wait in an outage, where a write to a shared mapping's last page needs the refresh. A descriptor that pins the private directory would make `umount` fail just after the last `close`.

**Test:** `mount/rename-behind-write-deadlocks-after-eviction`, also on Linux 6.12.

**Cost:** A timer for each such reply. The cycle takes up to 0.5 s to end.
