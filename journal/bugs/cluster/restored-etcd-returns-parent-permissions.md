# A restored etcd brought back the earlier permissions above a volume

**Found by** a model that read the volume map's update, and reproduced by another (77.1).

**Symptom.** A direct client of the volume's group read a file below a directory of mode 0700: for all of the 10 s observed while the root group's
primary could not reach etcd (3 of 3 runs), and for about 0.5 s otherwise (2 of 3).

**Cause.** The group accepted whatever `parents` the map had, also when they were older than those that it had applied.

**Fix.** The root group gives the parents a version, and each other group stores the highest that it has applied, before it confirms a
restriction. Under a map with a lower one it enforces the parents that its store has for its snapshots, and asks for a higher version
through `min_parents_version`. The version is at least the time in microseconds, so that two histories of etcd do not share numbers.
A clock that is behind only causes that request.

**Rejected.** The root group's log position as the version: a restore of that group can lower it. Withholding the volumes, as after the loss
of the map: every client's opens would wait while the root group cannot reach etcd.

**Cost.** One row, and one sync of each group for each change above a volume.

**Second fix.** A map that release 0.5.0 has written has no version, and was accepted as before, so a snapshot from before the upgrade still brought the earlier permissions
back. Such a map can also be the newest: any member of 0.5.0 drops the version when it writes. Ignoring it would leave a volume unprotected
that became active in it. So a group that has ever applied a version enforces both its stored parents and those of such a map, until the root group has published a version again.

A grant can therefore take 0.5 s longer while a member of 0.5.0 runs. If the root group is put back on 0.5.0 from a backup, its restrictions arrive, and its
grants only after its upgrade. While the root group has never run a later release, a restore of etcd has the effect that it has in 0.5.0.

**A race in the script (80.2).** `--failover` timed out if the volume's group had written its key after the snapshot, because it then rightly refuses a switchover.
The script now starts that group anew first, as the manual says.

**Tests.** `cluster/restored_etcd_returns_parent_permissions`, also with `--unforced`, `--failover` and `--upgrade`; `PendingParentsTest`.
