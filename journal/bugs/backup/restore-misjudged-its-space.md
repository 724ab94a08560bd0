# A restore misjudged the space that it needs (6.39)

- **Found by:** An independent model tester of the fix of 6.37.
- **Symptom:** With 5 MiB free, a restore of 30 blocks in each of 100 files filled the disk and left files
  unreadable. A restore that truncates one file and extends another refused the second, which had fitted
  before that fix.
- **Cause:** The estimate assumed that a replaced block is freed at once. It stays allocated until the block
  map merges its recent entries, of which a file has up to 256. The free space was also read only once.
- **Fix:** The estimate includes those blocks. Files are rewritten in batches that fit, and the free space is
  read again after each. That alone failed 3 of 20 runs, so the estimate also covers the checkpoint's growth,
  and a write that gets `ENOSPC` is repeated for 3 s: the store once refused writes for 16 ms after a truncation.
  State: fixed.
- **Tests:** `operator/restore_misjudges_needed_space`, also with `--shrink`.
- **Cost:** A restore in which only some files fit waits 3 s for more space. Until its batch starts, a file
  stays readable in its current version.
