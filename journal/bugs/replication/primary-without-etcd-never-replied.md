# A primary that had never reached etcd neither replied nor handed over (7.19, fixed)

Found by an independent model tester of the core. A member restarted while it alone was cut off from etcd, and was later elected
for its longer log. No client got a reply.

**Cause.** The service waits for the shared rules and the volume map, but the handover for a lost etcd looked only at the lease.

**Fix.** Once a lease, a primary whose service is not ready and whose etcd is unavailable hands over to a standby that reaches etcd.

**Test.** `group/primary_without_etcd_never_replies`

**Cost.** That failover takes one lease longer than usual.
