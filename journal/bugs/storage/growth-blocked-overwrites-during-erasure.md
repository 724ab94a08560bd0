# Writes that waited for erasures blocked all overwrites

**Found by.** A model tester's reading of the store, and then shown by a unit test. It has no script with separate processes.

**Symptom.** On a full disk, while a truncated file's blocks were being freed, an overwrite behind 999 queued appends was not admitted
in 1,000 rounds of the write queue.

**Cause.** Each append was woken, refused again, and queued with its old ticket, so those at the head took all headroom in each round.

**Fix.** While growth waits for erasures, a refused write gets a new ticket, so the queue rotates.

**Cost.** In that state, writes are not admitted in their order of arrival.

**Test.** `FaultTest.GrowthThatWaitsForErasuresDoesNotBlockOverwrites`.
