# A schedule never pruned at 1,000 snapshots, and skipped an interval after a restore

- **Faults:** 72.5 and 72.10, found by the model tester "operator's tools".
- **Causes:** Pruning followed only a successful creation. A backup had the schedule's last interval, but not its snapshot.
- **Fixes:** A schedule also prunes to `--keep` before the creation. A backup saves no last interval.
- **Tests:** `operator/schedule_cannot_prune_at_limit`, `operator/restored_schedule_skips_interval`.
