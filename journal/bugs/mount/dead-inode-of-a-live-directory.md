# A live directory looked empty after an `rmdir` race

**Found by.** An independent model tester of the mount.

**Symptom.** Another client moved a directory away and created a new one during an `rmdir` of that name. The
moved one then stayed empty on this mount.

**Cause.** The server removes whatever has the name, and the kernel marks the inode that it had looked up as
dead.

**Fix.** After a successful RMDIR, or a RENAME over a directory, a lookup of that directory gets a new node
ID. A descriptor from before the race still has the dead inode. Preventing that needs a removal that the
server checks against a file ID.

**Tests.** The fault cases 4.4, of which `--descriptor` is open.

**Cost.** None.
