# A WAL database in a snapshot was unreadable (68.21)

**Found by:** A model tester. The query failed with "locking protocol" after 10 s.

**Cause:** The mount adds an exclusive lock to each of SQLite's locks of the index, which a read-only descriptor cannot take.

**Fix:** Locks below `.snapshot` pass unchanged, because nobody writes there.

**Test:** `operator/wal_database_in_snapshot_is_unreadable`.
