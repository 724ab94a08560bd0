# `.snapshot` gave back withdrawn access

- **Fault:** 68.4, found by the model tester "leads" from a limit of the manual.
- **Symptom:** After `chmod 600` and `rm`, or a move into a private directory and `sed -i`, a user who had been refused read the copy.
- **Cause:** The check of a file's current permissions passed if the file was gone.
- **Fix:** The mutation that removes a file's last name also stores its permissions, its path, and those of the directories above it that not everyone may search, if a snapshot has the file.
  The files of one directory share one row for the latter. A background sweep erases the rows after the last such snapshot.
- **Which files:** Those with an ID below the newest snapshot's next ID. The first design erased a row only when no earlier snapshot was left. With one snapshot retained for years,
  that would have kept a row for every file that was ever saved by a rename.
- **Rejected:** Admitting only the owner, which takes five lines but keeps a colleague from restoring a shared ledger. Referring to the parent by its ID: a directory that is closed,
  cleaned and opened again would expose the cleaned files.
- **Remains:** A file that was deleted before the upgrade has no row, so only the snapshot's and its path's current permissions apply.
- **Tests:** `operator/snapshot_returns_withdrawn_access`, also `--move`; `DeletionRecordTest`.
