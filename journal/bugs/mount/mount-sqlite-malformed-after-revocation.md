# SQLite reports a malformed database after a revocation (3.13)

**Found by:** Earlier testing of the mount. Workers with a rollback journal reported it under repeated revocations.

**Cause:** SQLite's `unixRead` turns `EIO` into `SQLITE_IOERR_CORRUPTFS`, which it reports as `SQLITE_CORRUPT`. In six
runs of 15 s, three of them on 0.3.0, six workers on three mounts met 523 revocations. Each recorded report (up to five
for each worker and run) came from a process whose descriptor gave `EIO`. No sum was wrong, and `integrity_check` passed
after each run.

**Fix:** None is needed. The manual names the message.

**Tests:** None was kept: the experiment is random, and 0.3.0 behaves the same.
