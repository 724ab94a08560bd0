# A flipped bit in a backup's header or rows restored nothing (6.10)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** One damaged name prevented the restore of every file.
- **Cause:** They were stored once.
- **Fix:** Each row frame is written twice, and a row repeats the header. The format stays 3: 0.3.0 applies
  both copies and ignores that row. State: fixed for the header and rows.
- **Remains:** A damaged data frame loses its 1 to 2 MiB, with a clear error, and a damaged end frame counts
  as a truncated backup. Finer checksums or parity need a format that 0.3.0 cannot read, and were not
  attempted.
- **Tests:** `AFlippedBitLosesOnlyTheDataOfItsOwnFrame` damages each byte in turn.
  `damaged_backup_row_restores_nothing` flipped every occurrence of the name, and now flips one; open: its
  `--data`.
- **Cost:** Twice the size of the rows, and 4 KiB.
