# Lost blocks were restored as zeros

- **Found by:** A second independent model tester of the operator's tools.
- **Symptom:** Clients read zeros with no error from a re-created file.
- **Cause:** A client of the server cannot make a block unreadable.
- **Fix:** Such a file gets the name `NAME.incomplete-NUMBER`. An existing file keeps its
  [mark](partly-restored-files.md), which stops locks but not reads without one.
- **Tests:** `restored_damage_reads_as_zeros`.
- **Cost:** The administrator renames the file to accept it.
