# One distant mount wrote to etcd without end (66.8)

**Found** by the model tester "assumptions": 30 to 34 revisions in 30 s, with a mount 0.2 s away. etcd does not compact by default.

**Cause.** Each recall of a change lease that took over 0.1 s became a notice in etcd, with a confirmation from each group.

**Fix.** The primaries send notices to each other, with the drains. A notice goes to etcd only if it is still unconfirmed after 0.5 s, as with a group of 0.5.0, whose notices are that much slower.

**Test.** `cluster/distant_mount_fills_etcd`.
