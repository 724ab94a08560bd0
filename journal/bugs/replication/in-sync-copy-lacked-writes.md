# An in-sync copy lacked acknowledged writes

Known from earlier work, and reproduced by
an independent model tester of replica groups. During quorum commit, the last surviving copy was
listed as in sync but lacked acknowledged writes. After a power loss in that state, two of three members could
not serve, which also made group tests fail on a busy host.

**Cause.** Quorum commit let one in-sync standby lag, without recording which.

**Fix.** Quorum commit is gone: a slow standby leaves the in-sync set. It leaves after about 2 s, not after
quorum commit's 0.1 s, because uneven scheduling reaches that threshold and each removal costs a copy. The
election rules for a state that 0.3.0 left remain.

**Tests.** `group/known_4_last_copy_lagged`, `group/known_39_two_members_after_quorum_commit`,
`SlowMemberTest`

**Cost.** Writes wait for a silent standby for the standby timeout (0.4 s) instead of 0.15 s, and at a slow
one's pace for about 2 s. `health` fails while it is out.
