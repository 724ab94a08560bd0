# A restored root group lacked a later volume

- **Found by:** An independent tester of the cluster, and one of the operator's tools.
- **Symptom:** `add-volume` and `status` reported the volume active, its path gave ENOENT, and after a `mkdir` two
  clients locked one path.
- **Cause:** Nothing compared active volumes with the store.
- **Fix:** Each primary compares them before it serves, and at every poll. It creates a missing referral, and renames
  files that occupy the path. A missing volume root is an error in `cluster status` until `add-volume` is repeated.
- **Test:** `cluster/restored_root_group_lacks_a_volume`, `operator/root_restore_loses_later_volume`,
  `ARestoredReferralKeepsTheFilesThatOccupiedItsPath` and `StatusReportsAMissingVolumeRootUntilTheVolumeIsAddedAgain`.
- **Cost:** A member serves only after it has read the volume map once.
