# A backup that started during a failover lacked an unstable write (72.3)

Found by a model tester of the operator's tools. It succeeded at once, without a write that a client resent afterwards.

**Cause.** The backup checked for a grace period first, and then waited through the election. A standby could also look before the new primary had logged its grace period.

**Fix.** It first waits for a primary whose service has started, which heartbeats now say, and for that primary's whole log. Only then does it check for a grace period.
A primary of 0.5.0 does not say so, and leaves its standbys that short gap.

**Test.** `operator/backup_during_failover_lacks_write`.
