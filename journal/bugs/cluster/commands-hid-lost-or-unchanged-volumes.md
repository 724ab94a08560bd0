# Cluster commands reported success for a lost or unchanged volume (15.11, 15.12)

**Found by** an independent model tester of the commands.

## A lost map

**Symptom.** After etcd lost its data, opens below a volume hung, and `cluster status` and `health` exited with 0.

**Cause.** Every check began at the map's list of volumes, which was now empty.

**Fix.** The stores know better. A primary's health has a problem for each referral, and each volume root with entries, that the
map lacks. `cluster status` already fails on a primary's problem. The store has no index of volume roots, so `VolumeRootFinder` walks
the directories outside the volumes once for each server instance, 8,192 entries at each poll, and skips those without
subdirectories.

**Rejected.** A table of volumes in the store: existing stores would need the same walk to fill it. Comparing with the previous map
in memory: the members restart after such a loss.

**Cost.** In a large root volume the report comes late: the walk reads about 16,000 entries a second.

**Test.** `cluster/status_ignores_lost_volumes`.

## A repeated `add-volume`

**Symptom.** With another `--gid` and `--mode` it exited with 0 and applied neither. So did the addition of an existing root after
the loss of the map.

**Fix.** The volume's group puts the root's actual owner and mode into the entry when it creates or adopts it. The command compares
the options that were given with the active entry, and fails on a difference. Applying them instead would let a repeated
provisioning script undo a later `chmod`.

**Test.** `cluster/repeated_add_volume_ignores_mode`.
