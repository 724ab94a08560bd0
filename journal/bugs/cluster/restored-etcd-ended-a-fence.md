# A restore of etcd ended a kernel client's fence in the other groups (63.8)

**Found** by the model tester "cluster". A group imported the owner's older, empty list, and the fenced host's write replaced the next holder's record.

**Cause.** Any other version of a list counted as newer. The versions of two server instances have no order.

**Fix.** A list always adds fences, and removes one only with a proof that it is fresh. The importer that misses a fence advances its own version. The owner writes the versions that it has applied in the same entry as its list,
so an entry that names the new version is newer than everything imported so far.

The proposed order by epoch was not built. It needs a new field, which a group of 0.5.0 drops, and a restored group's epoch can go back. The proof uses only fields that 0.5.0 writes.

**Cost.** The end of a fence takes one more exchange through etcd in the other groups.

**Tests.** `KernelFenceTest.ImportedFenceLastsUntilItsGroupWithdrawsIt`, and `cluster/restored_etcd_ends_kernel_fence` on Linux 6.12.
