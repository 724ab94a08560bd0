# SQLite trusted the WAL index of a dead mount

**Found by:** An independent model tester of the mount. A database kept 1 of 21 committed rows.

**Cause:** `F_GETLK` showed the dead mount's shared lock, so SQLite skipped recovery. The lease then expired before its
`F_SETLK`.

**Fix:** `F_GETLK` on a WAL index first takes the index for this mount, as `F_SETLK` does. If another mount has it, the
answer is an exclusive lock, which SQLite treats as busy.

**Tests:** `mount/sqlite-wal-commits-lost-at-lease-expiry`.
