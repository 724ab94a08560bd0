# A shortened primary lease gave two primaries

Found by an independent model tester of replica groups. Standbys restarted with a lower
`primary_lease_milliseconds`, and one served while the cut-off primary still held their earlier promises.

**Cause.** A new process waited for its own lease, not for that of its predecessor.

**Fix.** `replica-group.json` holds the longest lease that may be outstanding. It is lowered once the earlier one
has ended. 0.3.0 recorded none, which at first left 7.7 open for the restart that upgrades from it. Such a directory now counts as
having granted 60 s, the most that any version accepts. The wait ends as soon as the primary has handed over or is seen without
its role, so neither a rolling upgrade nor a restart of all members waits.

**Tests.** `group/shortened_primary_lease`, also with `--from-release`, and
`GroupMemberTest.APreviousLeaseDelaysATakeoverOnlyWhileItsHolderMayServe`. With `--from-release` the script restarts the cut-off
primary if nobody has taken over after 5 s.

**Cost.** The first start after the change waits for the earlier lease. If the primary falls silent within 60 s of a member's
upgrade, the failover can take the rest of that time.
