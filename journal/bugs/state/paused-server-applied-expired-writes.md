# A paused group applied writes past their deadline (66.4)

**Found by.** A model tester of exclusion in clusters.

**Symptom.** A group was stopped while it executed one `recv` with many writes. It applied them after their locks in another group
had passed on, over the next holder's acknowledged write.

**Cause.** The deadline was compared with the time of the `recv`.

**Fix.** `apply_mutation` reads the clock again once it holds the mutexes of the change, for which the next holder's requests
wait. It also checks there that the client is not revoked or fenced, which the runner checked only before those mutexes. The same
path serves the deadline of a truncating open. The other uses of the event's time either measure a wait or decide whether a cache
lease has ended, where an earlier time only waits longer.

**Cost.** One read of the clock for a change that has a deadline.

**Tests.** `cluster/paused_group_applies_expired_writes` (0 records in 21 attempts),
`WriteDeadlineTest.APauseAfterTheArrivalCountsTowardTheDeadline`.
