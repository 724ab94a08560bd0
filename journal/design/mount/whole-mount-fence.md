# A lost lock fences the whole mount

**Problem.** After a lost lock, 0.4.0 refused the changes of the processes that "depend" on it: the locker, the sharers of its
description, their descendants, and orphans by cgroup and session. Each tester found another process that relied on the lock and
passed (1.2, 1.16, 1.17, 1.19, 1.20). A daemon that takes its orders over a socket has no relation to the locker that `/proc`
could show, so no such rule can be complete. The filter also ended in `default: return false`, so SETXATTR would have passed.

**Decision.** `MountFence` refuses every change and open for writing while any lost lock's descriptor is open. It does no I/O.
`classify_request` lists the read-only opcodes, and every other one is a change. `revoke --pid` adds that process's locks to the
same set. `/proc` is left with two jobs: it names processes in reports, and it spares a pending lookup whose system call is
read-only (14.10). If it is unreadable, that lookup fails.

The first list came from the build's `linux/fuse.h`, which lacks FUSE_STATX. The kernel sends that until it has had one ENOSYS, so
`stat`, which asks for the birth time, failed on a fenced mount. That is the safe direction, and a test on a real mount now covers it.

**Finding a predecessor.** The kernel destroys a file system at its last reference, in any namespace. The successor needs a name for that.

| Option | Result |
|---|---|
| Scan `/proc/*/fd`, with the device in an extended attribute of the covered directory (0.4.0) | Misses other PID namespaces and read-only directories, and has room for one predecessor. |
| The inode of `/sys/fs/fuse/connections/DEVICE` | The first plan. fusectl was not mounted on the test host, and containers omit it. By the kernel's source, its entries get new inode numbers when it is mounted again, so a private mount that dies with the process would make a live predecessor look ended. |
| The device number alone | The kernel gives the lowest free number to the next mount, so an unrelated file system would keep the fence up. |
| `ustat` on the device | Not on arm64, and it cannot tell a reused number either. |
| **The inode of `/sys/class/bdi/DEVICE`** | Chosen. It has the superblock's lifetime, needs no privilege and no further mount, and sysfs allocates inode numbers cyclically. |

The record is a symbolic link, so its creation is atomic, and there is one for each mount, so a chain of remounts needs no code.
Its name has the boot ID, because `/var/tmp` and a container's `/run` survive a reboot. `XDG_RUNTIME_DIR` was rejected for
unprivileged users: cron and `su` do not set it, and logind deletes it at logout while the mount and its programs can run on.

A first version fenced the successor of every killed mount. The check of the promises then showed a successor fenced for 4 s by
unrelated processes: `unshare --mount` had copied the mount table while the old mount existed. So a state file beside the record
now has one byte that says whether a descriptor that was used for a lock is open. It is written before the first such request and
after the last such close. It is a `pwrite` and not a shared mapping, which could raise SIGBUS on a full copy-on-write disk.

**Costs.** One stuck holder stops all changes on its mount, hence the log and `rangefs fence-status`. After a kill with locks, a
shell whose working directory is in the old mount, or a private copy of the mount table, fences the successor (4.28 is now the
contract). `revoke --pid` interrupts the writes of other programs. An open, lock and close on an otherwise idle mount costs two
`pwrite` calls to the state file.

**Tests.** `MountFenceTest`, `MountLostLockTest`, `MountSuccessorTest`, `mount/detached-process-is-not-fenced`,
`mount/restarted-mount-has-no-fence`, `mount/read-only-open-pending-at-lock-loss`
