# A restored group passed a kernel client's lock on without a fence (63.9)

**Found** by the model tester "cluster". The host could not reach the restored group, and overwrote the next holder's file in the root group.

**Cause.** A backup has no lock users, so a host was fenced only at its refused reclaim. From reading: the restored group also published an empty list, which ended the fences that it had owned.

**Fix** (`former_hosts.h`). The group asks the root group for its last list of hosts; a restored root group asks all others for theirs. At the end of its grace period it fences each that has not returned, and waits for
the confirmations. It takes its earlier fences from its entry in etcd.

**Cost.** The grace period after a restore lasts until those groups answer, also in a cluster without kernel clients. The log says so after 10 s. A host that is cut off is fenced even if it had no lock.

**Tests.** `FormerHostTest`, `cluster/restored_group_fences_raw_kernel_client` (also `--root`), and `cluster/restored_group_does_not_fence_kernel_client` on Linux 6.12.
