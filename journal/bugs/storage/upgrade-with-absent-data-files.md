# An upgrade without its data files deleted them

**Found by.** An independent tester of the operator's tools.

**Symptom.** One start while `data/` was not mounted marked all blocks as lost. The next start deleted the
intact files.

**Cause.** The migration took an absent or short data file for permanent damage.

**Fix.** It postpones such a file, like one that gives read errors. The migration no longer marks any block as
lost.

**Test.** `MigrationTest.AShortenedOrDeletedDataFileIsDamageUntilItReturns`,
`operator/upgrade_with_absent_data_deletes_files`.
