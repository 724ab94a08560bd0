# A primary handed over when readers saturated its link

Found by an independent model tester of replica groups. Eight readers on a link of 200 Mbit/s moved the role
between healthy members.

**Cause.** Heartbeats queued behind replies, and only writes and CPU time counted as load.

**Fix.** Round trips and losses do not count against a primary that sends over 8 MiB/s in sends of at least 16
KiB. Smaller sends at first were not counted, which left 7.12 open. Each thread now adds them to a shared counter in steps of 16 KiB.
They are the normal load, so they excuse a delay only above 8 MiB/s and a quarter above the rate that the link has carried without one.

**Tests.** `group/known_38_saturated_link_hands_over`, also with `--small-replies`, and
`SlowMemberTest.SmallRepliesExplainASlowLinkOnlyAtARateThatItHasNotCarried`.

**Cost.** A primary with a bad link stays while such reads last.
