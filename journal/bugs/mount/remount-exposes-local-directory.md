# A restarted mount exposed the directory under it (16.1)

**Problem.** A new mount detached its killed predecessor first, and then connected. In between, the path led to the local directory,
where `open(O_CREAT)`, `flock` and `fsync` succeed. With `serve --mount`, one SIGKILL granted a held lock 3 times; with the server
down, 1,555 times in 2 s. A failed connection left the directory exposed.

| Option | Result |
|---|---|
| Detach just before mounting | Rejected: it only shortens the interval. |
| Mount on top, and keep the dead mount | Rejected: the kernel detaches only the top mount, so the dead one would stay in use and fence its successor for good. |
| Mode 0 or the immutable flag on the directory | Rejected: root ignores the mode, the flag depends on the file system, and both outlast the mount. |
| A read-only tmpfs under every mount | Rejected: it answers `ENOENT` for existing files, and `umount` leaves it behind. |
| **Attach the new mount beneath the dead one, then detach that** | Chosen. |

libfuse examines the mountpoint and so cannot mount on a dead one. A thread with a private mount namespace detaches its own copy
of the dead mount, lets libfuse mount there, and returns the result of `open_tree`. The fence's records are set up outside that
thread, because they can start threads, which would inherit its namespace.

`MOVE_MOUNT_BENEATH` needs Linux 6.5. On 6.1 the same position is reached by propagation: since 4.11 the kernel puts a propagated
mount beneath an existing one. That needs a shared parent mount, so a private parent is shared for the duration of the call. A
process that is killed just then leaves it shared, and a non-recursive bind mount can be refused in a user namespace, so newer
kernels use the flag. A lock file serializes replacements: two of them could each detach one mount, or restore the parent's
propagation too early.

The first version failed on every restart, because `SizeRefresher` called `weakly_canonical` on the dead mount. The two cases that
showed the fault passed nevertheless, since a dead mount grants no lock. Hence a case that also requires the new mount to work.

**Limits.** An unmount, also by SIGTERM, exposes the directory, as on any file system. `fusermount3` has no replacement, so an
unprivileged user must unmount.

**Tests.** `mount/remount-exposes-local-directory`, `mount/replacement-of-dead-mount-has-gap`

## Mountpoints that are mounts (16.6, 16.7)

A tester tried the replacement in eleven layouts.

- With a bind mount at or above the mountpoint, a hidden copy of the dead mount counted as a running one, so no restart worked. The check now requires that the path leads to FUSE.
- Before Linux 6.5, propagation put the new mount beneath the operator's mount too, which was then detached, and the host's path showed the local directory for good.
  The replacement now refuses that layout, and the dead mount stays. Detaching first would restore the restart, and with it the window of 16.1.
  Left to try: propagate through a clone of the covered mount.
- libfuse calls `access` on its argument after mounting, so a path that ends in `.` waited for a mount that did not serve yet. It now gets the canonical path.
