# A `flock` upgrade released its lock without a write-back (62.9)

**Found by:** A model tester. With `shared_mappings`, the next holder read old bytes, and the late store then overwrote its write.

**Cause:** The release of `LOCK_SH` before `LOCK_EX` was the one unlock that did not wait for the stores.

**Fix:** It waits like `LOCK_UN`, and keeps the shared lock if that fails. Whether the description holds `LOCK_SH` now comes from the table of granted locks. A flag
that was set before the grant would have made the upgrade after a failed downgrade release the exclusive lock (from reading).

**Test:** `mount/flock-upgrade-skips-write-back`.
