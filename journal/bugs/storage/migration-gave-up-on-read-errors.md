# The migration lost blocks after a minute of read errors

**Found by.** Earlier work, by reading.

**Symptom.** After 120 failed steps, the blocks were marked as lost and their data file was shortened.

**Cause.** The migration had to finish each file before the next.

**Fix.** A file that cannot be read moves behind the others, and is tried without a limit. Its data file is
shortened only when no version and no retained record can need the range.

**Test.** `MigrationTest.ALongReadOutageOfTheDataFilesLosesNothing`,
`MigrationTest.AnIndexNodeThatStaysUnreadable*`.

**Cost.** With a sector that stays bad, the migration ends only when that file is overwritten, restored or
deleted.
