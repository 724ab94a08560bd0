# A kernel client's fence missed a group that it had entered under another host name (63.4)

**Found** by the model tester "assumptions". A container was the first to enter a referral. The host lost a lock in the root group, and still overwrote the next holder's data in the other.

**Cause.** Linux builds the client owner for each server from the mounting process's host name, and the fence ID hashed the owner. The drains used the same ID.

**Fix.** A second ID, the boot ID, hashes only the minor version and the verifier, which is the start time of the network namespace in nanoseconds. Fences, host lists and drains carry both IDs.

| Other option | Why not |
|---|---|
| Replace the fence ID | Groups of 0.5.0, and the fences that they have imported, know only the old one. |
| A new field in etcd's table | A group of 0.5.0 drops unknown fields when it writes the table. |

**Cost.** The lists are twice as long, and an importing group lists two rows for each fence. Clones of a virtual machine's memory share a verifier, and so a fence.

**What remains**, from reading. An unlock does not wait for the changes of another host name in the same group, which needs a second mount at another address.

**Tests.** `KernelFenceTest.CoversTheOtherHostNamesOfOneBoot`, `PeerDrainTest.DrainByBootIdCoversEachHostName`, and `cluster/kernel_fence_misses_other_host_name` on Linux 6.12.
