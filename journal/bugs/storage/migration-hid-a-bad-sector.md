# The migration hid a bad sector

**Found by.** An independent model tester of the storage fixes, before their release.

**Symptom.** A bad sector in a data file of 0.1.0 gave `EIO`, while `health` and `check` passed. A group never repaired it,
and the migration never ended. Version 0.3.0 reported and repaired it after a minute.

**Cause.** The fix for read outages made the migration wait for an unreadable block, where it used to declare the block lost.
That declaration was the only source of a damage report: verification tested the size of a data file, and never read it.

**Fix.** `FileReader::verify_blocks` reads unmigrated data too, so reads, the scrub and `check` all report and repair it.
The migration adds a block that it cannot read to the suspected damage.

**Test.** `store/migration_hides_bad_sector`, `group/migration_bad_sector_is_not_repaired`.

**Cost.** The scrub and `check` read unmigrated data, as they read the pool. Not measured.
