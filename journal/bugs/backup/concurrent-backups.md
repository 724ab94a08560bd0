# A slow full backup replaced the base of a newer increment

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** Both exited with 0, and the newest backup did not restore.
- **Cause:** The destination and the bases were examined only at the start.
- **Fix:** A backup holds a byte lock on the file that it will replace. An increment tests its chain for
  that before and after its copy, and the destination is examined again before the rename.
- **Tests:** `full_backup_replaces_base_of_newer_increment`.
- **Cost:** Such an increment becomes a full backup, or fails.
