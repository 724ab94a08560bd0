# Six slow backups blocked all administration

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** `admin health` did not answer.
- **Cause:** The socket had six threads.
- **Fix:** It has a thread for each of up to 128 connections, and a 33rd backup is refused.
- **Tests:** `slow_backups_block_administration`.
- **Cost:** A thread start for each command.
