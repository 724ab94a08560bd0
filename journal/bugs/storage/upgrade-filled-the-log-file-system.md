# An upgrade filled the file system of the log

**Found by.** An independent tester of the operator's tools.

**Symptom.** With `data/` on a larger file system, the migration stopped silently, and writes got `ENOSPC`.

**Cause.** The migration assumes that shortening a data file frees space for the pool.

**Fix.** The conversion is refused if `data/` is on another file system and does not fit, so version 0.1.0 can
still serve. A migration that waits for space logs a warning.

**Test.** `operator/upgrade_fills_disk_beside_data`.
