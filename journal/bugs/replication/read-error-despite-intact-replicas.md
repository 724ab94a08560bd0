# A read failed although other members had the block

**Found by.** An independent tester of groups.

**Symptom.** On a busy host, a read just after a partial write to a damaged block gave `EIO`.

**Cause.** A repair needed both members to have applied the same writes to the block.

**Fix.** The retained partial writes are applied to the copy of a member that is behind. That alone left 2 of
500 reads failing, with a member that was ahead; the repair now first applies the local log. A read repeats
the repair if the block map changed meanwhile.

**Test.** `DamageTest.AReplicaThatLacksTheLatestPartialWrites*`, `group/read_error_despite_intact_replicas`.
