# The SQLite crash test timed out on a busy disk

**Found by:** An independent model tester of the mount. `SqliteKeepsItsSumAcrossAServerCrash` once exceeded its wait of 60 s.

**Cause:** Probably slow syncs. On a tmpfs, the test took 2.6 s. With 10 ms added to each `fdatasync` it took 32 s, and with 30 ms
it failed. No hang showed in 63 runs under ThreadSanitizer.

**Fix:** The test's server, which is only killed, has its data on a tmpfs. Each process commits its last transfer after the restart,
so the faster run cannot end before it. The timeouts, transfers and checks are unchanged.
