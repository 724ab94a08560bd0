# In an overload, a write into another client's busy bytes returned to the queue's tail (82.2)

**Found by.** A model tester of the store's limits.

**Symptom.** A client wrote, without a lock, bytes that another kept locking. Its write waited for 5 to 9 turns of the write queue instead of one.

**Cause.** The write recalled the bytes and was queued. That wait outlasted the holdoff, so they were granted again. At its turn the write had to wait
once more, its park timeout had elapsed, and its retry had a new position.

**Fix.** A queued write that has waited for another client reserves the file until it ends. Nobody gets a delegation, a range or
a record lease meanwhile. The longest write waited for 1.5 turns, in one run.

**Failed attempt.** With the reservation alone it still took 8.6 turns: the locker used server locks instead, and record leases ignored reservations.

The first landed fix used the reservation of the write's client, which any other request of that client erased. Another model tester showed 6 to 7
turns with a second thread (88.2). The write now owns its reservation.

**Not chosen.** A reservation for every queued write. Any overload would then stop range grants in all shared files.

**Cost.** During that wait, the file's other users lock at the server.

**Tests.** `store/queued_write_loses_its_turn`, also with `--second-thread`; `QueuedWriteTest.AFileThatItHasRecalledIsNotDelegatedBeforeItsTurn`.
