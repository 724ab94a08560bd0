# A restore from a snapshot was quadratic in scattered changes

- **Fault:** 72.6, found by the model tester "operator's tools".
- **Symptom:** 55 s of CPU time for 25,000 changed records, against 2.2 s from a backup.
- **Cause:** Each changed range searched the source's extent again, through up to 65,536 blocks.
- **Fix:** The last extent is kept.
- **Test:** `operator/snapshot_restore_is_quadratic`, which compares the two CPU times.
- **Still open:** The test fails, with 13.0 s against 2.4 s on an idle machine. We first blamed a busy one. A profile shows thread switches and no search,
  which suggests one round trip for each changed range.
