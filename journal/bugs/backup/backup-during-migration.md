# A backup during the migration saved data as a hole

**Found by.** An independent tester of the store.

**Symptom.** 113 of 200 MiB were restored as zeros, with status 0.

**Cause.** The reader checked the size of the old data file before it searched for data. A file that the
migration shortened in between looked like a hole.

**Fix.** The size is checked after the search. A range that is gone counts as data, and is read through the
current block map.

**Test.** `store/backup_during_migration_omits_data`.
