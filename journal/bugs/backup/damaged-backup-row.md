# A flipped bit in a backup's header or rows restored nothing (6.10)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** One damaged name prevented the restore of every file.
- **Cause:** They were stored once.
- **Fix:** Each row frame is written twice, and a row repeats the header. The format stays 3: 0.3.0 applies
  both copies and ignores that row. State: fixed for the header and rows.
- **Remains:** A damaged data frame loses its 1 to 2 MiB, with a clear error. An end frame is recognized by six
  of its checksum's eight bytes. With more damage it counts as a truncated backup.
- **Failed attempt:** With one data frame for each file, `--data` passed. But 100 zeroed bytes then covered two
  frames' prefixes, and an intact later file was not restored. A bad sector would lose more than it does now.
- **Tests:** `AFlippedBitLosesOnlyTheDataOfItsOwnFrame` damages each byte in turn.
  `damaged_backup_row_restores_nothing` flipped every occurrence of the name, and now flips one; open: its
  `--data`.
- **Cost:** Twice the size of the rows, and 4 KiB.
