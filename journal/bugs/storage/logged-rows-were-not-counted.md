# A burst of attributes left a nearly full store unwritable

- **Fault:** 64.2, found by the model tester "store".
- **Symptom:** With 9 MiB available, 190 MiB of extended attributes were acknowledged. No checkpoint fitted any more, so no deletion freed space, also after a restart.
- **Cause:** The free space follows the applied state, and only operations on data counted as pending. In a burst the apply thread pauses on purpose.
- **Fix:** `SpaceMonitor` counts twice the size of each new name, symbolic link, ACL and attribute row until it is applied. A change that adds rows waits
  while those may take the available space, and is refused once the store refuses growth. Symbolic links of 4 KiB had the same fault.
  An ACL may grow until 8 MiB are left beyond the room for checkpoints, so that a full disk does not prevent a denial; before, it had no limit.
- **Rejected:** Counting every row by its kind of operation. A rename puts a row too, so on a full disk continuous renames would have made overwrites wait for ever.
- **Not done:** A failed checkpoint is still retried as it was encoded. With this accounting only another program can make one fail.
- **Tests:** `NearlyFullDiskTest.ABurstOfAttributes*`, `ABurstOfSymbolicLinks*`, `store/attribute_burst_stops_checkpoints`.
