# `add-volume` made a running mount of its path stale

**Found by** a model tester of the clients (71.10).

**Symptom.** Every call on a mount of an empty directory gave `ESTALE` after that directory had become a volume.

**Cause.** The volume's root is a new directory, and the mount resolved its path once.

**Fix.** When the GETATTR of its root is stale, the mount resolves the path again, and takes the result if it is in another volume. A directory that
was merely removed and created again stays stale, as on any NFS mount. So does an open descriptor of the old directory on a mount of its parent.

**Test.** `cluster/add_volume_breaks_mount_of_its_path`.
