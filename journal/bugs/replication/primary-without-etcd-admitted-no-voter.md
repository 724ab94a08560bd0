# A primary that alone lacked etcd let no member rejoin (65.16)

Found by the model tester "group". A member that had caught up stayed a non-voter, so the next failure stopped the group.

**Cause.** The primary handed over only when commits or its lease stalled.

**Fix.** It also hands over when a standby has waited to join for 2 s, during all of which a successor reached etcd. So the end of a general
outage causes no handover.

**Test.** `group/primary_without_etcd_admits_no_voter`, `APrimaryWithoutEtcdHandsOverWhenAMemberWaitsToJoin`.
