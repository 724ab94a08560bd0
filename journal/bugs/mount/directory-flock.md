# `flock` on a directory excludes only one mount (4.15)

**Found by.** Earlier work on the mount.

**No fix can exist in the mount.** The `flock` system call passes a lock to the file system only if the file has a
`flock` operation, and otherwise grants it itself (fs/locks.c, Linux 6.12). `fuse_dir_operations` in fs/fuse/dir.c
has none, and no INIT or OPENDIR flag selects another table. So the mount gets no request that it could forward or
refuse. /proc/locks shows the lock only after the call has succeeded. The only earlier request is OPENDIR, which
every listing sends too.

**Test.** The open case `mount/directory-flock-on-two-mounts`.
