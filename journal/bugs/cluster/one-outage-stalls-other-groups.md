# One group's outage stalls the others (8.8, open)

Known from earlier work, and reproduced by an independent model tester of clusters. No code was tried: a client cannot tell a group
that is down from one that serves others behind a partition, and in the second case each wait upholds a guarantee.

| Wait | Without it, behind a partition |
|---|---|
| A mount's opens wait for the root group. | Another client changes a directory's mode, delayed by at most 0.5 s for the silent mount. The mount keeps using the old mode, although attributes are never stale. |
| Past its deadline in one group, a client's locks and changes wait in all. | That group has granted the lock again, and the client changes a file in another group that the lock guarded. |
| A killed program's locks stay until all its groups have fenced it. | Its last write reaches the unreachable group after the next holder's. |

**Tests.** `cluster/known_45_root_outage_stops_opens` and `cluster/known_44_one_outage_stalls_other_groups`
