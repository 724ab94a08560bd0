# Differences between a mount and a local disk (4.14)

**Found by.** An independent model tester of the mount.

**`ELOOP` after a swap with the parent.** `d_splice_alias` refuses to move an entry below its own descendant. Such a
directory now gets a new node ID. Test: `mount/directory-swapped-with-its-parent`.

**A write kept the set-group-ID bit.** The server cleared it only with group execute permission. Like Linux, it now
also does for a caller outside the group. Test: `mount/write-keeps-set-group-id`, which compares with a local disk.

**`mount --daemon` kept its caller's locks.** It now closes inherited descriptors before its parent returns. Test:
`mount/daemon-keeps-inherited-lock`.

**No fix can exist** for `getcwd`, `access`, the owner check of `fchmod`, and the groups of a caller outside the PID
namespace. The kernel sends no request for the first three under `default_permissions`, which FIFOs and sockets
need, and passes no list of groups.

**Failed attempt for `..`.** A prototype checked a directory's name at each GETATTR, and replied `ESTALE` if it had
moved. The kernel did not find the new parent: `stat("..")` gave `ESTALE`. The same GETATTR precedes every other use
of that directory. A search for its new path was not tried.

**Failed attempt for a removed directory's mode.** The server keeps nothing of it, so a prototype passed on the
server's error instead of the last attributes. `fstat` then gave `ESTALE` even with `--control`, where the mode was
right.

**Failed attempts for `LOCK_SH`.** A shared lock through the write-only open gave `EBADF`, because NFS requires read
access for it. An exclusive lock in its place passed the case, but a second `LOCK_SH` got `EAGAIN`. Each of the
three has an open case.

**Cost.** None measured.

**`LOCK_SH` was fixed later,** in the server: it grants a read lock through a write-only open, which could take a write lock anyway.
The mount still tries a second open first, so other servers behave as before. The library asks for no shared range then, because
a range includes the right to cache its data.

**A removed directory's mode is a limit.** The server would have to keep the directory for every mount that may use it. NFS has no open of a
directory, FUSE does not report `chdir`, and a stopped mount misses the recall of its lease after 0.5 s.
