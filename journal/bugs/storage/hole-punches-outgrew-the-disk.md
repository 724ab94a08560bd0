# Hole punches during a pool stall left a nearly full store unwritable

- **Fault:** 64.3, found by the model tester "store".
- **Symptom:** During a stall of 3 s, 22,000 to 41,000 deallocations were acknowledged with 21 MiB available. The apply thread then got `ENOSPC` for good.
- **Cause:** Each stores a new path of index nodes. That was counted as pending, but deallocations and truncations were refused only once the applied state was out of space, and never waited.
- **Fix:** They join the write queue while the pending changes may take the usable space.
- **Remains:** On a large disk, one batch of punches can still hold several hundred MB of new nodes in memory until it is flushed. It is bounded by the batch, 8 MiB of log.
- **Tests:** `NearlyFullDiskTest.ABurstOfHolePunchesWaitsForCheckpoints`, `store/hole_punches_block_deletions`.
