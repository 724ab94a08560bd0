# A user could lock everyone out of a future volume

**Found by** a model tester of access control (66.7).

**Symptom.** A user connected to a group directly and created a private `/clients` there. A later volume `/clients/acme` gave its owner `EACCES`.
The same route stored files outside every volume and quota.

**Cause.** The root of a group's own store has mode 1777, and `add-volume` adopted whatever parents it found.

**Fix.** Outside the root group, only root can create, link or rename outside the volumes; others get `EROFS`. `add-volume` refuses an existing parent
on that group that does not belong to root or that not everyone may search.

Ignoring the group's own modes, as the finding proposed, would have opened a former single server's private directories.

**Cost.** Users of a former single server that joins as another group can no longer create files in its old directories.

**Test.** `cluster/user_owns_parent_on_volume_group`, and `VolumeDirectoriesTest.RefusesAParentThatAUserControls`.
