# A stopped mount's mappings stay stale (3.9): a failed attempt

**Found by:** A model review of the manual's limits, which proposed that a writer wait for a whole lease instead of 1 s.

**Attempt:** I set both timeouts to the test's lease of 20 s. One append beside a stopped mount, whose program had only opened and mapped the file, took 20.0 s instead of 1.0 s.
The default lease is 90 s. The mapping still showed the old byte after the next write, and `mount/known-27-stale-mapping-on-slow-mount --stopped --private` still failed:
nothing runs on that host that could drop the pages, so revoking the mount changes nothing either.

**Decision:** Undone. It would help only during a pause shorter than the lease, and any reader's pause would stall the file's writers for as long. The fault stays open.
