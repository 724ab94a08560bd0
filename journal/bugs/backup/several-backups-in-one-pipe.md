# A chain in one pipe restored only its first backup

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** `restore <(gzip -dc *.gz)` exited with 0 and the oldest data.
- **Cause:** The reader stopped at the first end frame.
- **Fix:** Every input, also an unneeded one, is followed to its end frame, and refused if a signature
  follows within 1 MiB. Other trailing bytes stay accepted, because tapes are padded.
- **Tests:** `piped_chain_restores_only_first_backup`, `RefusesASecondBackupInOneFileButAcceptsPadding`.
- **Cost:** Every pipe is read to its end.
