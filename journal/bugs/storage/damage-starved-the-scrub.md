# Two damaged blocks starved the scrub

**Found by.** An independent tester of the store.

**Symptom.** The scrub read 1,499 MiB in a store of 150 MiB without reaching another file.

**Cause.** A file's damage is one range, all of which was read again every 2 s.

**Fix.** The damage list remembers the verified parts of a range, and the pause after a recheck is at least
its duration.

**Test.** `store/damage_starves_scrub`.
