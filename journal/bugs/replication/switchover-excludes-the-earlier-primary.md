# A switchover excludes the last member of 0.3.0 (7.22)

Found by an independent model tester of the operator's procedures. After `admin switchover` on that member, it cannot rejoin until it
is upgraded.

**Cause.** A handover drops the previous primary from the in-sync set, and the successor records protocol 5 at once. A failover does the same.

**Failed attempt.** `plan_claim` kept a reachable member of an earlier version in the set while it reopened its store. The case passed,
because the role returned to that member. With 150 ms added to each of its syncs it was excluded as before, in 3 of 3 runs: the successor
waits for only one standby timeout. A longer wait would delay the handover from a stalled disk. It was undone.

**Fix.** The successor does not raise the log's version while it gets heartbeats from a member of an earlier one, for at most 1 s. That member joins,
and gets the role back. Members of 0.4.0 are now refused for [another reason](old-image-shortened-a-promise.md), so this concerns 0.5.0.

**Cost.** A handover from a stalled disk of an earlier version takes 1 s longer, and one on SIGTERM lasts until 150 ms after its last heartbeat.
A member that needs longer than 1 s to follow is still excluded.

**Why the rest stays.** When that member is silent, the others cannot tell a failure from a delay. They can wait, which makes one failure an outage. They can serve
with only the entries of 0.5.0, which needs a second path in each fix that has added a table, and brings those faults back for the time. Or they serve, and it cannot apply their log.
The last loses nothing, and its remedy is the upgrade's next step, a restart of that member. No code was tried for the second.

**Test.** `TheLastMemberOfAnEarlierVersionStaysAVoterAfterItsHandover`, `group/switchover_excludes_earlier_primary`
