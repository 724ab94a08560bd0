# A full quota refused a restore that only overwrites (41.5)

- **Found by:** An independent tester of quotas.
- **Symptom:** The restore of a file whose damaged blocks contain zeros was refused, although it needs no new block.
- **Cause:** The comparison took each block that read as zeros, or could not be read, for a hole.
- **Fix:** It asks with SEEK, once for each run of data or hole that has such a block. SEEK reports a range from `fallocate` as a hole, so the estimate is also
  capped by the file's size less its `space_used`. It can still be too high for a file with both such ranges and holes. State: fixed.
- **Tests:** `operator/restore_counts_zeros_as_growth`, `operator/full_quota_harms_nothing --scenario sparse_restore`.
