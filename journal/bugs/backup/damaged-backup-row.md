# A flipped bit in a backup's header or rows restored nothing (6.10)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** One damaged name prevented the restore of every file.
- **Cause:** They were stored once.
- **Fix:** Each row frame is written twice, and a row repeats the header. The format stays 3: 0.3.0 applies
  both copies and ignores that row. State: fixed for the header and rows.
- **Failed attempt:** With one data frame for each file, `--data` passed. But 100 zeroed bytes then covered two
  frames' prefixes, and an intact later file was not restored. A bad sector would lose more than it does now.
- **Tests:** `damaged_backup_row_restores_nothing` flipped every occurrence of the name, and now flips one.
- **Cost:** Twice the size of the rows, and 4 KiB.

## Data frames and the end frame

A damaged data frame still lost its 1 to 2 MiB, and three damaged bytes in the last checksum made a whole backup look truncated.

| Option for data frames | Size | Why not |
|---|---|---|
| Each frame twice | +100% | Doubles a 2 TB backup. |
| A parity frame after 32 data frames | +3% | The reader of a pipe must hold 64 MiB back, and a restore of one path must read frames that it now skips. |
| A checksum for each 4 KiB, without parity | +0.2% | Loses less, but still loses. |
| **8 KiB of interleaved parity in each frame** | At most +0.8%, and 8 KiB for the last frame | Chosen |

The XOR of a damaged payload, folded at 8 KiB, is the error pattern of any burst of up to 4 KiB. It does not say where the burst is.
So the reader applies it at each multiple of 4 KiB until the payload's checksum matches: at most 512 hashes of the frame, and only after damage.
No further checksums are stored.

The first version wrote only the end frame twice, and lost a data frame to damage in its 32-byte prefix. A tester then showed that one sector
across the boundary of two copies of a rows frame hit the payload of one and the prefix of the other, so that nothing restored. Our sweep of sectors had begun after the rows.
Now every prefix after the header's copy is written twice, 4 KiB apart, for 0.4% more. That one rule covers the rows, the data and the end.

- **Limit:** Damage in two distant parts of a frame loses that frame, with a clear error. Any redundancy of a bounded size has such a limit.
- **Wrong guess:** The parity of a payload under 8 KiB is a copy of it, so two scripts that searched for their record found it twice.
  They, and a third, now flip two bits 8 KiB apart, so that they still reach the path for lost frames.
- **Tests:** `DamageWithinOneSectorLosesNothing` damages each byte, and 4 KiB at every 13th offset.
  `damaged_backup_row_restores_nothing --data` passes.
