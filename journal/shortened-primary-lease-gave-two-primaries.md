# A shortened primary lease gave two primaries

Found by an independent model tester of replica groups. Standbys restarted with a lower
`primary_lease_milliseconds`, and one served while the cut-off primary still held their earlier promises.

**Cause.** A new process waited for its own lease, not for that of its predecessor.

**Fix.** `replica-group.json` holds the longest lease that may be outstanding. It is lowered at a clean stop,
once the earlier one has expired. 0.3.0 recorded none, so the lease must not be lowered in the restart that
upgrades from it.

**Tests.** `group/shortened_primary_lease`

**Cost.** The first start after the change waits for the earlier lease.
