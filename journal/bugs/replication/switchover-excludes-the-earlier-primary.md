# A switchover excludes the last member of 0.3.0 (7.22, open, attempt failed)

Found by an independent model tester of the operator's procedures. After `admin switchover` on that member, it cannot rejoin until it
is upgraded.

**Cause.** A handover drops the previous primary from the in-sync set, and the successor records protocol 5 at once. A failover does the same.

**Failed attempt.** `plan_claim` kept a reachable member of an earlier version in the set while it reopened its store. The case passed,
because the role returned to that member. With 150 ms added to each of its syncs it was excluded as before, in 3 of 3 runs: the successor
waits for only one standby timeout. A longer wait would delay the handover from a stalled disk. It was undone.

**Test.** `group/switchover_excludes_earlier_primary`
