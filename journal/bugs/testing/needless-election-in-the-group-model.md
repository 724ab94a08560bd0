# The needless election of a slow primary's successor (10.1, fixed)

A review of narrowed checks found that `BurstsThatSlowEveryPrimaryMoveTheRoleAtMostOnceFromEachMember` had one election too many.

**Cause.** A trace showed the successor one uncommitted entry behind the other standby, whose last heartbeat predated that entry.
It claimed the epoch, saw the longer log, and yielded, as designed. The logs differed because `SimulatedGroup` ignored
`get_planned_successor` and wrote until the member's own timeout. `ReplicaNode` stops the log and waits for the standbys first.

**Fix.** In this test the model stops the log too, and the test requires exactly one epoch for each handover. The server is
unchanged. The other tests keep the harsher model, and `ASuccessorThatIsOvertakenYieldsWithoutWaitingALease` covers the yield.
