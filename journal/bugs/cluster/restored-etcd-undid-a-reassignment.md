# A restored etcd gave a reassigned volume back to its former group (84.1)

**Found by** a model tester of clusters. 0.5.0 does the same.

**Symptom.** After a restore of etcd from a snapshot that predates `add-volume --reassign`, new clients read the abandoned copy, and got a lock that
another client held in the new group. `cluster status` succeeded.

**Cause.** An active entry of the map always won over what the groups had stored. They could not tell it from a reassignment that they had missed.

**Fix.** `add-volume` gives a confirmed reassignment a version in the map, and every primary stores that (table 96). The new group and the root group have it durably
before the volume is active. Each primary corrects every map by its rows before it applies or writes it: the volume becomes a lost one of the later group, with the map's group
as a former group. The usual `add-volume` then brings it back, once that group refuses its copy.

**Rejected.** A version from the start of the reassignment: after another loss of the map, an unconfirmed one would count as complete.

**Cost.** One row in each group and one entry in the map for each reassigned path. A former group that was stopped throughout serves its copy to direct clients until another primary
has written the map. A reassignment by the program of 0.5.0 has no version: it is not protected, and is undone if that path has an earlier one with a version.

**Tests.** `cluster/restored_etcd_undoes_reassignment`, `ALaterReassignmentTakesAVolumeFromItsFormerGroup`
