# The successor of a moved mount had no fence (62.3)

**Found by:** A model tester. A former lock holder overwrote the next holder's data through the new mount.

**Cause:** A record named only the path at which its mount had started.

**Fix:** A record can have aliases. A replacement adds its path to the dead mount's record and to those of that mount's own predecessors. Adding them only in memory,
as first proposed, would have lost the fence at the next kill. Each mountpoint also gets an alias by its parent's inode, which a rename above it does not change.

**Limit:** A mount that was moved or bound with `mount`, killed, and then detached by hand is not found from the new path. Each mount would have to read the mount table at each change of it.

**Cost:** Up to two more symbolic links for each mount.

**Test:** `mount/successor-of-moved-mount-has-no-fence`, also with `--bind` and `--move`.
