# Removing uncached files stopped every write

- **Fault:** 64.6, found by the model tester "store".
- **Symptom:** While 12,000 files of 136 KiB were removed on a device with reads of 4 ms, an unrelated write waited 13 s.
- **Cause:** The apply thread left only trees of two or more levels to the maintenance thread. It read the single node of a smaller file itself, and the frames behind it filled the write buffer.
- **Fix:** Every erasure with a stored node goes to the maintenance thread, which reads without the mutex. The preloader also reads the nodes that a truncation or deallocation replaces.
- **Cost:** The space of such files returns at one device read each, after the removals have ended.
- **Tests:** `FaultTest.TheDeletionOfAFileWithAnIndexNodeReadsNothingOnTheApplyThread`, `store/deletions_starve_writes`.
