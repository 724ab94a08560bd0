# A proposal that etcd had refused bound all later commits (65.12)

Found by the model tester "group". With etcd at its quota, a rolling restart of the standbys stopped a group that commits on a majority.

**Cause.** The primary proposed a removal although etcd refused writes, and every failed request counted as one that might still take
effect.

**Fix.** It proposes no optional change while etcd refuses writes. It withdraws a proposal that was sent to no endpoint, because the
preceding read failed, or that was refused and is absent in a later read. The former also covers the tester's lead of an outage that begins
just after a standby's failure.

**Test.** `group/full_etcd_fixes_the_quorum`, `AProposalThatNeverReachedEtcdBindsNoCommit`, `GroupScheduleTest`.
