# A restore created files that no client can reach

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** `--to /east.old` on the group of `/east` exited with 0.
- **Cause:** That group stores a root directory, but clients reach only its volumes.
- **Fix:** The server tells the restore whether it serves the root. If not, a target outside its volumes is
  refused.
- **Tests:** `restore_outside_volume_is_invisible`.
- **Cost:** None.
