# `kLeaseRestored` came from a group without the lock (71.8)

**Found by.** A model tester.

**Symptom.** A program was told to continue while another client had its lock.

**Cause.** Each group's session reported its own lease.

**Fix.** The event waits until no group with locks is past its deadline. `kLeaseExpired` stays per group, as the mount needs it.

**Cost.** None.

**Tests.** `cluster/lease_is_restored_by_another_group`.
