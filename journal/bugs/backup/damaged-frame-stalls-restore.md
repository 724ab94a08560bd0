# A damaged frame stalled a live restore

- **Found by:** An independent model tester of the fixes to backup and restore.
- **Symptom:** With one flipped bit beside a hole of 4 TiB, `restore --path` held its locks for 79 s.
- **Cause:** The [tolerance of damaged frames](damaged-backup-frame.md) made the hole a lost range, and the
  restore tried to read each of its blocks.
- **Fix:** The backup's view gives the length of a lost range, and the restore skips a long one at once.
- **Tests:** `damaged_frame_stalls_path_restore`.
- **Cost:** None. A backup of a wholly restored store still reads each lost block, like that of any damaged
  sparse file.
