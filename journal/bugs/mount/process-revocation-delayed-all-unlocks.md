# `revoke --pid` delayed every unlock of the mount

**Found by.** An independent model tester of the cluster.

**Symptom.** After the revocation, another process's unlock waited for a third one's write to a group
that was down.

**Cause.** The revocation made every lock guard the pending changes.

**Fix.** Only the locks of the revoked process do.

**Tests.** The fault case `cluster/process_revocation_blocks_all_unlocks`.

**Cost.** None.
