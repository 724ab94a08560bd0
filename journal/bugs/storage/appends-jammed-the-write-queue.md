# Appends to one file jammed the write queue

- **Fault:** 64.1, found by the model tester "store". A regression since 0.4.0.
- **Symptom:** 60 appenders of 128 to 256 KiB got 3 appends a second instead of 295, and every other write took 0.39 s instead of 2 ms, on an idle disk.
- **Cause:** A woken write was recognized by its file, offset and length. An append's offset is the size at its retry, so it missed its reservation and
  went to the end of the queue, while the unused reservation held headroom for 200 rounds.
- **Fix:** The queue gives a write a ticket, which the compound keeps across attempts. The compound runner ends the reservation after the retry, whatever
  its result. That also covers a conditional append that fails, and a retry that is parked behind a recall.
- **Rejected:** Reservations by file alone: another write to that file could take one, and send its owner to the end of the queue. A reservation that
  ends with its compound's destructor instead of by expiry: a cancelled compound that something still references would hold headroom for ever.
- **Tests:** `OverloadTest.QueuedWritesAreAdmittedInOrderAndBeforeNewOnes` now appends. `WriteQueueTest`, `store/appends_jam_the_write_queue`.
