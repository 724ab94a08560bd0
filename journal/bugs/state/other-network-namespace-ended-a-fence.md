# A mount from another network namespace ended a fence (63.3)

**Found** by the model tester "leads". The second namespace has the same client owner and another verifier. The server took that for a reboot, and erased the fence of the first, whose rename then landed.

**Fix.** Another verifier erases nothing. The same mistake had two more instances. It erased the host's row, with its overdue mark. And with a client certificate it ended the live locks of the first namespace without a fence.
Now the other boots' lock users are fenced before the new client is confirmed, and in a cluster its CREATE_SESSION waits until every group has that fence.

**Cost.** A host that crashes with locks leaves a fence in `admin fences`, of which `health` does not warn. To bound that, an owner keeps the rows of four earlier boots.
So the oldest fence still ends once five more namespaces with that host name have each held a lock and not unmounted.

**Tests.** `KernelFenceTest.OutlastsAMountFromAnotherNetworkNamespace`, `AnotherVerifierWithTheCertificateFencesTheLockHolder`, `PeerDrainTest.EarlierBootOfAHostDelaysNoDrain`, and `wire/mount_in_other_network_namespace_ends_fence` on Linux 6.12.
