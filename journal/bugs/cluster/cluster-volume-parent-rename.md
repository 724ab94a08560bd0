# A volume's parent could be renamed on its own group

- **Found by:** An independent tester of the cluster.
- **Symptom:** After the rename, the volume gave ENOENT.
- **Cause:** Only the ancestors of referrals were protected.
- **Fix:** Each primary also protects those of its own volumes.
- **Test:** `cluster/volume_parent_is_renamed_on_its_group`.
- **Cost:** None.
