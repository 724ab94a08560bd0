# A restore could not recreate an entry named `.snapshot` (48.2)

- **Found by:** An independent tester of `.snapshot`.
- **Symptom:** `restore --path` reported `File exists` for an imported entry of that name that had been deleted, and omitted it.
- **Cause:** The restore is an NFS client, and for a client the name always exists: without an entry it is the snapshot directory.
- **Fix:** The server shows the restore no snapshot directory. It recognizes the restore as for hard links, by uid 0 and the client's name.
  The restore reads snapshots from the store, so it does not need that directory. State: fixed.
- **Test:** `operator/restore_omits_entry_named_snapshot`.

## A wrong guess

The same review suspected that a switchover during the count of blocks leaves `UsageScanner::uncounted_ids_` stale. It cannot: only a primary fills
that list, and a member that leaves the role destroys its store, and the scanner with it. This was read in the code, not tested.
