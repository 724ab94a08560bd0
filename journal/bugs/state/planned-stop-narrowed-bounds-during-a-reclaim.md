# A planned stop during a reclaim dropped locks from the record (60.1)

**Found by.** A model tester of recovery.

**Symptom.** A client with 1,500 scattered locks lost them all, and another client got one, after a SIGTERM between two compounds
of its reclaim. Two switchovers in succession did the same.

**Cause.** The stop computed the bounds from the locks reclaimed so far. The guard skipped only new bounds that the old ones
included. With over 16 extents a subset keeps other gaps, so it counted as a widening, and replaced the row.

**Fix.** `trim_bounds`, the only function that removes a byte from the bounds, does nothing while the client reclaims the file.
The other functions only add.

**Cost.** None.

**Tests.** `core/stop_during_reclaim_narrows_bounds` and `group/two_switchovers_lose_scattered_locks`. The simulator's
`BoundsChecker` checks at each tick that no byte leaves the record of a client that has not ended its reclaim, and at each planned
stop that every granted lock is in a record. One seed in 47 has a client with 1,200 scattered locks, and stops the server between
its compounds. The mutation `bounds_not_replaced_during_reclaim` restores the old guard.

**Wrong guess.** With 400 locks, 3,000 seeds did not detect that mutation: one compound reclaims about 1,000. `spec/bounds.pml`
could not find the fault either, because its bounds are exact sets.
