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
  The first remedy refused that layout, which was worse than 0.4.0. See below.
- libfuse calls `access` on its argument after mounting, so a path that ends in `.` waited for a mount that did not serve yet. It now gets the canonical path.

### Replacing a mount that covers another, before Linux 6.5

No path leads to a covered mount, so it cannot be cloned, and its propagation type cannot be set by itself.

| Option | Result |
|---|---|
| Propagate through a clone of the covered mount | A copy of the namespace has a peer of it, but under a copy of the dead mount. Detaching that copy also detaches the original. A slave or private copy propagates nothing back. |
| `pivot_root`, which swaps two mounts in one step | By reading: it needs a `chroot` into the dead mount, whose permission check fails with `ENOTCONN`. |
| Put a clone of the covered mount and the new one beneath it, and remove it from the middle | By reading: the clone leaves the original's peer group, so a volume's host no longer sees the mount. |
| **Attach on top, and remove the dead mount from under it** | Chosen. A propagated unmount skips a mount on the victim's root, and moves it down. |

The obstacle of the first option is the mechanism of the last. A thread with a copy of the namespace makes its copy of the dead mount
private, so that the new mount does not cover it too. Once that is attached in the real namespace, the copy rejoins its peer group, so that
submounts go as well, and is detached. A process that is killed in between leaves two dead mounts, and the next one removes both.

This needs the covered mount to be shared, as it is under systemd and in a volume whose host sees the mount. If nothing in the parent's
tree is shared, as in a plain container, the whole tree is shared for the call, and `MS_REC | MS_SLAVE` restores each type.

A covered mount that was not shared, in a tree with shared ones, was at first refused (`mixed`). Only a recursive change reaches
it, and the recursive change back would take the other mounts out of their peer groups. That was wrongly recorded as a limit of the
kernel, because every option above acts at the time of the replacement. A review pointed out that the path still leads to the covered
mount when the first mount starts.

| Option for the first mount | Result |
|---|---|
| Share the covered mount on every kernel | Rejected: from 6.5 on, it changes the operator's setting for no gain. |
| Share it only if the tree has shared mounts | Rejected: the tree can get one later. |
| Restore its type at an unmount | Rejected: a successor does not know the original type. |
| **Share it whenever the kernel refuses `MOVE_MOUNT_BENEATH`** | Chosen. A slave keeps its master, so a volume still gets its host's mounts. |

**Limit.** If the operator makes the covered mount private again (`mixed_later`), or the killed mount is of 0.4.0, the earlier
rules apply: the whole tree is shared for the call, or the successor refuses, and changes nothing.

**Tests.** `mount/replacement-layouts`, and `mount/replacement-of-dead-mount-has-gap --covered`, both also on Linux 6.1.197.
