# After the loss of the map, an empty private volume became world-writable

**Found by** a model tester of clusters (66.6).

**Symptom.** Added again in another order, a volume without files got owner 0 and mode 1777. A rename between two volumes could succeed.

**Cause.** A root with another ID was adopted only if its removal failed. An adopted root keeps its ID, which the new map can give to another volume.

**Fix.** Every existing root is adopted. The exception is one that this primary has created and never seen active, which a failed addition left.
Before it creates a root, the group takes new IDs from the map until none of its other roots has the ID.

The finding proposed to adopt the roots in `lost_volumes`. That misses an empty volume of a namespace with one group, and an `add-volume` that precedes that list.

**Cost.** After a failover, `add-volume` waits for the walk of the directories outside the volumes. A root that a failed addition left before a
failover is adopted, and the command fails if its owner or mode differs from the options.

**Test.** `cluster/lost_map_resets_empty_volume`, also with `--rename`, and `VolumeDirectoriesTest.ReplacesAnEmptyRootOnlyIfItWasNeverUsed`.
