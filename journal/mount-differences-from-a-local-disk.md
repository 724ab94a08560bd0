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

**Not attempted.** A current `..` needs the mount to find and look up the directory's new path. The last mode of a
removed directory needs a server that keeps removed directories, so the differential test keeps its refresh (10.1).
`LOCK_SH` on an unreadable file needs read locks without read access, which the server refuses with
NFS4ERR_OPENMODE. Each has an open case.

**Cost.** None measured.
