# The records of deleted files filled the disk

- **Fault:** 74.4, found by a model tester of the fix of 68.4, which caused it.
- **Symptom:** With a snapshot and a full disk, removals from 30,000 directories with paths of 3.5 KB left the store unwritable, also after a restart.
- **Cause:** Each directory got a row with its whole path, and nothing counted those rows: the mistake of 64.2, made again an hour after its fix.
- **Fix:** They count as pending rows. A removal must not be refused, so once only the last 8 MiB are left it stores about 100 bytes, which admit only the file's owner.
- **Rejected:** One row for each component. A user could still force a new chain for each removal by changing a directory's mode.
- **Test:** `store/deletion_records_fill_the_disk`.
