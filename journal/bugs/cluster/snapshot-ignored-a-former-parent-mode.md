# A volume's `.snapshot` ignored the former mode of the directories above it

**Found by** a model tester of access control (68.8).

**Symptom.** A file that only its owner could ever reach was readable in a snapshot, once the directory above its volume had been opened.

**Cause.** The snapshot has only the group's own copies of those directories, with mode 0755. The root group's permissions were only in memory.

**Fix.** The group stores each published permission with the log positions between which it applied (`ParentPeriodRow`), and checks those that include the
snapshot. A pending restriction is stored before the group confirms it, so it covers every snapshot after the `chmod`. An ended period is erased once it includes no snapshot.

Copying the permissions onto the group's own directories was rejected: several can apply at once, and they would replace a former single server's.

**Cost.** A new table. Snapshots from before the upgrade have no periods.

**Test.** `cluster/snapshot_ignores_former_parent_mode`.
