# The successor of a moved mount had no fence (62.3)

**Found by:** A model tester. A former lock holder overwrote the next holder's data through the new mount.

**Cause:** A record named only the path at which its mount had started.

**Fix:** A record can have aliases. A replacement adds its path to the dead mount's record and to those of that mount's own predecessors. Adding them only in memory,
as first proposed, would have lost the fence at the next kill. Each mountpoint also gets an alias by its parent's inode, which a rename above it does not change.

That missed a mount that was moved or bound with `mount`, killed, and then detached by hand. So each mount now polls its mount table, and at each
change adds the paths of its device to its own record and to those of its predecessors.

**Rejected:** Reading the table at each first lock would be exact, but adds a read of `/proc` to a batch job's path. The watchdog could read it
when the mount dies, but would race the operator's `umount`, and miss a path that was detached earlier.

**Limit:** The mount must run once between the `mount` command and its own death. A job that locks at the new path shows that it did, except for the delay of one thread.

**Cost:** Up to two more symbolic links for each path, and one read of the mount table for each batch of its changes. A new mount at a former bind path is
fenced while the first one has lockers, as after `umount -l`.

**Test:** `mount/successor-of-moved-mount-has-no-fence`, also with `--bind`, `--move` and `--detach`.
