# A restore that filled the disk left many files partly restored (6.37)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** After a snapshot, a restore that needed more than the free space left 11 or 12 of 12 files with
  two versions.
- **Cause:** The guard refused only a disk that was already full.
- **Fix:** The comparison counts the bytes that differ. Each file gets its share of the free space before the
  first change, or is left alone. New files are created afterwards. State: fixed. The server does not hold
  that space against other writers; a file that then fails keeps its mark.
- **Tests:** `restore_fills_disk_and_mixes_files`. `stop_at_call.c` counted reads, and so stopped in the
  comparison. It now waits for 2 MiB of sent data, which is the same point of the rewrite as before.
- **Cost:** Files that differ are read twice in full. The estimate can refuse a file whose blocks no snapshot
  has.
