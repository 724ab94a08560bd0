# A refused `add-volume` blocked its parent path

- **Found by:** An independent tester of the cluster.
- **Symptom:** After `/clients/east` was refused, `/clients` failed on that group as not empty.
- **Cause:** The first attempt left an empty volume root.
- **Fix:** A new volume replaces a tree that holds only empty volume roots and their parents.
- **Test:** `cluster/failed_add_volume_blocks_its_parent` and `ReplacesOnlyEmptyVolumeRootsBelowANewVolume`.
- **Cost:** None.
