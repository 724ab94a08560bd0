# etcd's failure during a switchover leaves no primary (46.12, open)

Found by a model tester. etcd fails after the switchover's probe, and before the successor's claim.

**Cause.** The primary releases its epoch before etcd has the next one, and a release cannot be undone.

**Not built.** The primary could write the successor's claim itself, and release only afterwards. That alone moves the window: a new primary must also
[confirm the shared rules](takeover-used-outdated-rules.md) in etcd before it serves. The successor would have to confirm them before the release too.
There was no time for that change of the handover, and for its model.

**Test.** `group/etcd_fails_during_switchover`, an expected failure.
