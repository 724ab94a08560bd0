# Messages entered backups

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** `backup - | gzip` of a stopped server on a full or damaged disk exited with 0 and did not
  restore. With standard error closed, a backup file got the messages.
- **Cause:** spdlog writes to standard output by default, and only `serve` and `mount` changed that. A
  closed descriptor 2 was reused for the backup.
- **Fix:** `main` reserves descriptors 0 to 2 and logs to standard error. `backup` refuses an output that is
  also standard error.
- **Tests:** `log_line_corrupts_piped_backup`, `closed_stderr_corrupts_backup`,
  `RefusesAnOutputThatIsClosedOrAlsoStandardError`.
- **Cost:** None.
