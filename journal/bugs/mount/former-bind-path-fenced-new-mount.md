# A new mount is fenced at another mount's former bind path (83.1)

**Found by:** A model tester who reviewed [the fix of 62.3](successor-of-moved-mount-had-no-fence.md), which caused it. No release has it.

**How it showed:** After `mount --bind` and a plain `umount`, a new mount at that path refused every change while any program had a lock on the first one.

**Cause:** A record's aliases are never removed.

**Failed attempt:** A new mount removed the aliases of its path from a mount that ran at other paths, unless `/proc` showed a process that used it through a detached one (1d904fe8).
Model testers then showed three ways in which that ended a needed fence: [a container's `/proc`](container-mount-missed-detached-user.md) (87.1), `mount --move` of the bind mount, and
a mount that is moved back to its first path (93.1). In the first and the last, a former holder overwrote the next one's data. Two were patched (eb22fb78, abdb4860). After the third, all of it was removed:
by reading, a scan of `/proc` also misses a descriptor that is in a Unix socket's queue, or in a child that is forked during the scan. A false `EIO` is the smaller harm.

**Rejected:** Removing the aliases while the first mount has no locker. A busy mount always has one.

**Tests:** `mount/mount_at_former_bind_path_is_fenced` is an expected failure. Its options `--detach` and `--move`, `mount/container_mount_at_bind_path_has_no_fence` and
`mount/mount_moved_back_leaves_no_fence` require the fence.
