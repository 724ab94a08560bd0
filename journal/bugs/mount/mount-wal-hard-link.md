# A hard link hid a WAL database

**Found by:** An independent model tester of the mount. After `ls -l` of a hard link, two mounts committed to one
database.

**Cause:** The mount matched an index to its database by the latest name of each.

**Fix:** It keeps the hashes of all names that the kernel has used for an inode.

**Tests:** `mount/sqlite-wal-on-two-mounts-with-hard-link`.
