# A restore refused files that fit in their quota (41.7)

- **Found by:** An independent tester of quotas.
- **Symptom:** Beside the rewrite of 64 MiB in another tree, 40 files of one block were refused under a quota with 10 MiB free.
- **Cause:** Each file was checked against the growth of all running rewrites, in any tree, including the blocks that they had already written.
- **Fix:** That sum only admits a file to the parallel pass. A refused file is tried again alone, with its own growth. Both attempts count as refusals of the quota. State: fixed.
- **Rejected:** A sum for each quota would still count written blocks twice, and the restore would have to know each file's trees.
- **Test:** `operator/restore_charges_growth_of_other_trees`.
