# A primary without etcd kept a stalled standby (7.23, fixed)

Found by an independent model tester of the core. The primary alone was cut off from etcd, and a standby's disk stalled. No write was
acknowledged, although the other standby was healthy and reached etcd.

**Cause.** Such a primary handed over only after it had lost its lease, which the stalled standby kept renewing.

**Fix.** It also hands over when a commit has waited for three leases. With one lease, it handed over in a general outage of etcd,
before the successor had noticed that outage: `AStandbyReportsAPrimaryWithoutItsLease` failed.

**Test.** `group/primary_without_etcd_keeps_stalled_standby`

**Cost.** None.
