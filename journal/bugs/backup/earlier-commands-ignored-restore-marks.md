# Commands of 0.3.0 reported success for a partly restored file (6.38)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** Against a new server, 0.3.0's `backup` replaced an intact backup with the mixed file, and its
  `restore` left the mark. Both exited with 0.
- **Cause:** Only the command interprets and erases marks.
- **Fix:** This version's commands identify themselves. The server fails another backup at a mark, and refuses
  another restore's lock of a marked file. State: fixed.
- **Tests:** `earlier_commands_ignore_restore_marks`, also with `--restore`.
- **Cost:** None.
