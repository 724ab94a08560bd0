# An older image won the election while a member was being removed (65.1)

Found by the model tester "election". The primary returned with an older image and a group.toml without c. It took over, and lost a write
that the running c had.

**Cause.** Both election rules counted a voter that was not configured as a replaced disk. That was the earlier fix for a removal that
stopped the group.

**Fix.** A voter counts until etcd drops it. The members of `GroupView` are the configured ones and the voters. Heartbeats carry the
sender's address, so a member answers a voter that its group.toml lacks. A primary drops such a voter if it can, and admits none. The
confirmation of a state by peers, a lead of the same tester, uses that list too.

**Rejected.** A refusal to start while a voter is not configured would fail the documented procedure. Addresses in etcd's value are dropped
by members of 0.5.0. Addresses in the data directory do not cover a member that is being added.

**Cost.** A restarted member waits for a removed voter that is down, and names it. So a pair's lost member must be replaced under its old
name.

**Test.** `group/old_image_wins_during_member_removal`, `AnOldImageWaitsForAVoterThatIsNoLongerConfigured`, and
`WITHOUT_WAITING_FOR_UNCONFIGURED_VOTERS` in `spec/failover.pml`.
