# A lost volume map hid the peer groups (43.1, fixed)

Found by an independent tester. A mount was cut off from the root group, and etcd lost its data. A read under a lock in another group missed a stable append.

**Cause.** The peer groups were those of the current map. With an empty map the root group had none, so it recalled no change lease, although the mount
still had one. By reading, it also stopped fencing and draining kernel clients in the other groups. The fence table had the same mistake: a group without an
entry counted as one of 0.4.0, so after the loss a fence was confirmed without a group that was down.

**Fix.** Each store has a row for each volume of another group, which also says whether that group has had an entry in the fence table. A row ends only when
the map assigns its path to another group, so a retired group is not awaited for ever.

| Other option | Why not |
|---|---|
| Keep the peers in memory | The documented recovery restarts every member. |
| Derive them from the referrals in the store | That takes a walk of the directories, and a referral does not name its group. |
| Always recall change leases | It leaves the fences and drains, and a notice must still know which groups to wait for. |

**Not covered.** Backups lack the rows, so a root group that is restored while etcd is empty has no peers until `add-volume`. [The list of lost volumes](lost-map-forgot-the-volumes.md) later closed that.

**Tests.** `cluster/lost_map_disables_change_leases`, `cluster/lost_fence_table_confirms_fence`, `PeerGroupsTest`. The first deletes only the map: without its own key, a
group cannot replace a primary that a loaded host has delayed.

**Cost.** One row for each remote volume.
