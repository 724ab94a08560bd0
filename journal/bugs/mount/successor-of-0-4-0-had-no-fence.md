# The successor of a terminated mount of 0.4.0 had no fence (62.10)

**Found by:** A model tester. A former lock holder overwrote the next holder's data.

**Cause:** 0.4.0 leaves its device in `user.rangefs.device` of the covered directory, and 0.5.0 read only records.

**Fix:** A first mount turns that attribute into a record, and removes it. The number can have been reused, so it is ignored if the directory's ctime precedes the boot, or
if the device has ended, has a record, or is in the mount table.

**Cost:** If a FUSE or NFS mount in another namespace has that number by then, the new mount is fenced for it. `fence-status` names its processes.

**Test:** `mount/successor-of-terminated-previous-release`.
