# `export`, `backup` and `check` needed a writable directory, and converted 0.2.0 (5.17, 5.21)

- **Found by:** An independent model tester. The conversion was an unconfirmed lead.
- **Symptom:** They failed on a read-only file system. After they had read a damaged or crashed directory of
  0.2.0, that version refused it.
- **Cause:** They apply the log to the pool. `check` writes a checkpoint after a finding, and opening
  completes an interrupted checkpoint with this version's header.
- **Fix:** In both cases they open the files read-only, under a disk that keeps written blocks in memory.
  State: fixed.
- **Tests:** `export_needs_writable_data_directory`, `offline_commands_convert_version2`, each in two
  variants.
- **Cost:** Memory for the blocks that changed since the last checkpoint.
