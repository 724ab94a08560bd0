# One flipped bit in a backup restored nothing

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** None of 19 intact files was restored.
- **Cause:** A bad checksum ended the read.
- **Fix:** Ranges ascend, so everything between the intact ranges around a bad data frame is lost, and the
  rest is restored. After a bad prefix the reader searches for the next one. The header and the rows have no
  redundancy, so damage there is still fatal.
- **Tests:** `flipped_bit_in_backup_restores_nothing`, `ADamagedDataFrameLosesOnlyItsOwnRanges`.
- **Cost:** The reader keeps each file's size.
