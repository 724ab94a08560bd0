# A plain reader of `-shm` blocked a WAL database on other mounts (62.30)

**Found by:** A model tester.

**Cause:** The mount kept its lock of the index until the file's last close of any kind.

**Fix:** It releases that lock when no descriptor for writing and no lock owner is left.

**Test:** `operator/reader_of_wal_index_blocks_other_mounts`.
