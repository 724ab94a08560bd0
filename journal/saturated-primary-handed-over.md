# A primary handed over when readers saturated its link

Found by an independent model tester of replica groups. Eight readers on a link of 200 Mbit/s moved the role
between healthy members.

**Cause.** Heartbeats queued behind replies, and only writes and CPU time counted as load.

**Fix.** Round trips and losses do not count against a primary that sends over 8 MiB/s in sends of at least 16
KiB. Smaller sends are not counted, which keeps a shared counter off the path of lock replies.

**Tests.** `group/known_38_saturated_link_hands_over`

**Cost.** A primary with a bad link stays while such reads last.
