# A restore overwrote a file from a source that lacked some of its blocks (6.17)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** The file was left with two versions.
- **Cause:** The damage was noticed during the rewrite.
- **Fix:** The comparison that precedes all changes finds it. The file is kept, and the intact data goes to
  `NAME.incomplete-NUMBER`. State: fixed.
- **Tests:** `restored_damage_reads_as_zeros --overwrite`.
- **Cost:** The changed ranges of a snapshot are read twice.
