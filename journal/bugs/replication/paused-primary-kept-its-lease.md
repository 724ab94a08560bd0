# A primary whose machine was paused kept its lease (84.5)

**Found by** a model tester of groups, with a preloaded clock and no real virtual machine. 0.5.0 does the same.

**Symptom.** After a pause in which `CLOCK_BOOTTIME` stopped, the replaced primary answered a revoked client's locked read with the old bytes, for up to 0.9 s.

**Cause.** The lease was compared only with that clock. Only clients also watched the wall clock.

**Fix.** A member runs on `PauseAwareClock`, which adds each forward step of the wall clock. The pause then is a stall like any other: the lease has ended, also for heartbeats
that were in flight. A step need not be a pause, so a standby extends its promises by it.

**Rejected.** Dropping the leases at a step: a standby's later heartbeat can repeat a lease from before it. The client's `PauseDetector`: it ignores 100 ms, and a majority's lease has a margin
of 40 ms. It also takes a stall between its two clock readings for a step, which here would count as a suspension.

**Cost.** One reading of the coarse clock for each reply. A forward step of a primary's wall clock holds replies for a round trip, and one of over 1 s counts as a suspension.
A guest that sets its wall clock late is exposed until then (69.9).

**Tests.** `group/paused_machine_keeps_primary_lease`, `AStepOfTheStandbysClocksDoesNotEndTheirPromises`
