# A restored etcd brings back the earlier permissions above a volume (open)

**Found by** a model that read the volume map's update, and reproduced by another (77.1).

**Symptom.** A direct client of the volume's group read a file below a directory of mode 0700: for all of the 10 s observed while the root group's
primary could not reach etcd (3 of 3 runs), and for about 0.5 s otherwise (2 of 3).

**Likely cause.** The group accepts whatever `parents` the map has, also when they are older than those that it has applied.

**State.** No fix has been tried. The parents need a version that survives the restore, which the root group's log position could supply.

**Test.** `cluster/restored_etcd_returns_parent_permissions`, an expected failure.
