# Two faults after a stall of several members (89.1, 89.2)

**Found by** a model tester who reviewed the fixes of 65.6 and 84.5. No release has either.

| | 89.1 | 89.2 |
|---|---|---|
| Symptom | On a majority, both standbys stalled after the loss of the primary, and nobody was elected. | A stall or a step of the wall clock at the start of an outage of etcd stopped the group until etcd returned. |
| Cause | A suspended member with a silent voter reported its disk as unverified to all peers. | The primary counted the gap as time without a lease, and handed over before the standbys had noticed the outage. |
| Fix | It reports that only to the silent voters. | That timeout starts again after a stall, like the others. |
| Case | `group/stalled_standbys_wait_for_lost_primary` | `group/clock_step_ends_service_without_etcd` |
| Test | `TwoStandbysThatStallAfterTheLossOfThePrimaryTakeOver` | `AStallAtTheStartOfAnOutageOfEtcdCausesNoHandover` |
