# The snapshots of 0.5.0 ignored the permissions above a volume (85.1)

**Found by** a model tester of upgrades.

**Symptom.** After the upgrade, a private parent was opened. Every user then read a deleted file from a snapshot that 0.5.0 had taken.

**Cause.** A store's first period of those permissions began at the upgrade, so none covered the earlier snapshots.

**Fix.** Until a store has recorded a complete set of them once (table 97), its periods start at position 1.

**Failed attempt (89.3).** They first started at 0, which stands for `.snapshot` itself. A model tester showed that a user who was excluded at the upgrade was then refused all later snapshots too.

**Cost.** Those snapshots have the parents' permissions of the upgrade, because 0.5.0 did not record the ones of their own time.

**Test.** `cluster/upgraded_snapshot_ignores_parent_mode`
