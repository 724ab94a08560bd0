# While the map was lost, the groups forgot their volumes (46.4, 46.5)

**Symptoms.** After etcd lost the volume map:

- A user whom a directory of mode 0700 denied read the volume below it at that group's address. A `chmod 700` succeeded, with the same result.
- `add-volume` with the wrong group succeeded, and the path then showed an empty volume.
- By reading: the directories above a volume could be removed or renamed, and the root group released a killed library program's locks without a fence in the other groups.

**Cause.** Each of these checks began at the map's volumes. [The peer groups](lost-map-hid-the-peer-groups.md) had already moved to the stores.

**Fix.** Each primary puts the volumes that its store knows, and that are not active, into the map's `lost_volumes`: those of its peers' rows, and its own roots with entries.

- The root group publishes their parents, and a restriction waits for their groups. Until a group sees that, it withholds the root of its lost volume.
- A group refuses to create a volume that overlaps a lost one, or has its path in another group. `--reassign` changes the lost volume's group first, which is how a group is retired.
- A restored store takes its peers from that list.

| Other option | Why not |
|---|---|
| Withhold every lost volume until `add-volume` | The loss of etcd's data would stop the opens of all running clients until an administrator acts. |
| Store the parents in each group | A new table, which backups would lack. A `chmod` would still have to reach the group. |
| Add the volumes again automatically | A wrong row would then change the namespace, and not only refuse a command. |

**Not a fault.** A root group that is restored while etcd is empty was suspected to recall no change lease. It grants none while it has no peers, and its first
lease outlasts the earlier ones. `lost_map_disables_change_leases` with such a restore gave the right size in 2 of 2 runs before this change, and in 1 of 1 after it.

**Limit.** A backup that predates a volume equals the store of a cluster that never had it. So that root group cannot know the volume's group before the group reaches etcd.

**Tests.** `cluster/lost_map_forgets_volumes`, `VolumeMapTest`, `PeerGroupsTest`, `VolumeParentTest` and `DeadClientTest`.

**Cost.** A direct client's lookup of a volume waits for up to three polls of etcd after the loss, or until the root group is back.
