# The unmount of a second mount ended the fence of the first (63.2)

**Found** by the model tester "assumptions". A fenced host, whose first mount was stalled, mounted the server at another address and unmounted it. The first mount's rename then replaced the next holder's ledger.

**Cause.** Both mounts have one owner and verifier, and any DESTROY_CLIENTID with those erased the lock user's row. So did the row's expiry under the second mount.

**Fix.** A KernelMountRow has the client ID of the mount that had the locks. After NFS4ERR_BADSESSION, Linux sends CREATE_SESSION with its stale client ID before it asks for a new one, so the row follows that mount
from ID to ID. Only that ID erases the row. A row of 0.5.0 has no ID, and takes that of the first mount that presents any stale one.

| Other option | Why not |
|---|---|
| Any refused reclaim, or any stale session, as the proof | A second mount shows both after a restart. A refused reclaim counts only if its client has presented no stale ID. |
| DESTROY_CLIENTID of the stale ID as the proof | Two mounts with different transports can share a client ID. It was [added later](unmount-after-a-restart-kept-a-fence.md). |

**Cost.** One row for each lock user. If the host has unmounted while the server was unreachable, another mount and unmount no longer end the fence: that needs `unfence` or a reboot.

**What remains**, from reading. A second mount can still drain a host that is overdue, or complete the reclaims of the first after a restart. In a cluster the first is then fenced only when it returns.

**Tests.** `KernelFenceTest.EndsOnlyAtTheUnmountOfTheMountThatHadTheLock`, `FenceWithoutAStoredMountStaysUntilARecoveredMountEnds`, and `wire/second_kernel_mount_ends_fence` on Linux 6.12.
