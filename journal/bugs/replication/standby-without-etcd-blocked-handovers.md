# One standby without etcd blocked every handover (65.11)

Found by the model tester "group". A primary with a stalled disk stayed, although the other standby reached etcd.

**Cause.** The best standby was selected first, and tested for etcd afterwards.

**Fix.** Reaching etcd is part of the rank. Only a lower protocol version precedes it, because a later version could not serve.

**Test.** `group/standby_without_etcd_blocks_handover`, `AStalledPrimaryHandsOverToTheStandbyThatReachesEtcd`.
