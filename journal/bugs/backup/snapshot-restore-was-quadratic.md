# A restore from a snapshot was quadratic in scattered changes

- **Fault:** 72.6, found by the model tester "operator's tools".
- **Symptom:** 55 s of CPU time for 25,000 changed records, against 2.2 s from a backup.
- **Cause:** Each changed range searched the source's extent again, through up to 65,536 blocks.
- **Fix:** The last extent is kept.
- **Test:** `operator/snapshot_restore_is_quadratic`, which compares the two CPU times.
- **Second cause:** That left 13.0 s against 2.4 s. We first blamed a busy machine. Each changed range took a read and a stable write in series, whereas a
  restore from a backup compares a large buffer and sends its writes together.
- **Second fix:** Ranges up to 64 KiB apart are compared as one: 2.9 s against 2.5 s (one run). The size comes from those figures, 0.4 ms for each range against at most 12 µs for each KiB.
- **Cost:** Unchanged blocks between nearby changes are read, so damage in them is now reported too.
