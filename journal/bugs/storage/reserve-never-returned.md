# The reserve did not return after its use

**Found by.** Earlier work had reasoned it, and an independent tester of the store reproduced it.

**Symptom.** Writes stayed refused, although the pool was empty.

**Cause.** The pool returned only whole regions, and stopped before the reserve fitted, because its 8 MiB of
prepared space counted as free.

**Fix.** While the reserve is missing, the pool returns its prepared space and any free blocks until the
reserve and the usual margin fit.

**Test.** `FaultTest.ScatteredFreeBlocksRestoreTheReserve`, `store/known_49_reserve_never_returns`.
