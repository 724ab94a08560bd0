# A new mount was fenced at another mount's former bind path (83.1)

**Found by:** A model tester who reviewed [the fix of 62.3](successor-of-moved-mount-had-no-fence.md), which caused it. No release has it.

**How it showed:** After `mount --bind` and a plain `umount`, a new mount at that path refused every change while any program had a lock on the first one.

**Cause:** A record's aliases were never removed.

**Fix:** A new mount removes the aliases of its path from a mount that runs at other paths, unless a process has a descriptor, a mapping or a directory in a mount of that file system that is not in its mount table.
If `/proc` refuses to tell, they stay.

**Rejected:** Removing them while the first mount has no locker. A busy mount always has one.

**Limit:** Aliases of a mount that has died stay until it is out of use.

**Cost:** One scan of `/proc` at the start of a mount at such a path.

**Test:** `mount/mount_at_former_bind_path_is_fenced`. With `--detach` the fence must stay.
