# A restore on a full disk destroyed files

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** It truncated files and removed names, and could then write neither.
- **Cause:** A full disk accepts the destructive first step.
- **Fix:** The server refuses the mark that precedes a change, and names are replaced by renames.
- **Tests:** `restore_on_full_disk_destroys_files`.
- **Cost:** One rename for each new file.
