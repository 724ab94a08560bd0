# A schedule skipped the intervals that a corrected clock repeated

- **Fault:** 67.13, found by the model tester "reports".
- **Cause:** Any snapshot with a name in the interval counted as that interval's.
- **Fix:** Only the latest one does, which covers a crash. A taken name gets a number.
- **First attempt:** It deleted the oldest snapshot for the repeated one, so a single wrong reading of the clock cost two snapshots instead of one. A repeated interval now replaces its own first.
- **Tests:** `operator/clock_correction_skips_snapshots`. `AWrongClockCostsOneSnapshot` expects the repeated snapshot in place of the first.
