# A schedule skipped the intervals that a corrected clock repeated

- **Fault:** 67.13, found by the model tester "reports".
- **Cause:** Any snapshot with a name in the interval counted as that interval's.
- **Fix:** Only the latest one does, which covers a crash. A taken name gets a number.
- **Wrong guess (74.1):** The first fix deleted a repeated interval's earlier snapshot before the oldest, on the belief that a wrong clock would otherwise cost two snapshots. It changed nothing in that test,
  and a model tester showed that it deleted newer snapshots than it kept, after a step back across midnight or a longer `--every`. Snapshots are again deleted oldest first (`operator/schedule_deletes_newer_snapshots`).
- **Tests:** `operator/clock_correction_skips_snapshots`. `AWrongClockCostsOneSnapshot` expects the repeated snapshot in place of the first.
