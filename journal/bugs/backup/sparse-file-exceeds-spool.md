# A huge sparse file prevented a restore

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** One empty file of 16 TiB failed its whole directory on ext4.
- **Cause:** The spool file had the sum of all sizes.
- **Fix:** Its regions are allocated on demand, 64 MiB at a time.
- **Tests:** `sparse_file_prevents_path_restore`, `RestoresDataThatSpansARegionOfTheSpoolFile`.
- **Cost:** None.
