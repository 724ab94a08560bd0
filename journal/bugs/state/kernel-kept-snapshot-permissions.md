# Below `.snapshot`, a kernel client kept its first access result (68.9)

**Found** by the model tester "assumptions". Long after a `chmod`, a user still listed the copy of a restricted directory.

**Cause.** Access there depends on the current permissions, but the copy's attributes were constant, and Linux drops its access cache only when they change.

**Fix.** For a Linux client, the change attribute of a snapshot's directory is the log position, as that of `.snapshot` is. A hash of the permissions would have to follow each rule for moved and deleted ancestors.

**Cost.** On a busy server Linux repeats its lookups and listings there whenever its attribute cache expires. Files keep their attribute, and so their cached pages; the server checks each open.

**Tests.** `KernelClientGuardTest.CurrentPermissionsChangeTheAttributesOfASnapshotsDirectory`, and `wire/kernel_keeps_snapshot_permissions` on Linux 6.12.
