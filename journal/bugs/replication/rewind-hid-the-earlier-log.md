# A rewind hid the earlier log (7.12, fixed)

Found by an independent model tester of replica groups. A member that lacked two records got a snapshot from a primary that had
discarded uncommitted entries.

**Cause.** `rewind_store` invalidated the discarded frames with a random new salt, and with them all earlier ones.

**Fix.** The log continues after the frame that ends at the fork, and the salt grows by 1. Recovery accepts only the current salt.
The search for frames before the checkpoint, which only serves standbys, also accepts the 16 previous ones. The format is unchanged.

A fork inside a frame still gets a random salt, because that frame holds discarded entries. A former primary has none, since it sends
whole frames. A former standby can have joined several batches in one.

**Test.** `group/needless_snapshot_after_rewind`

**Cost.** None.
