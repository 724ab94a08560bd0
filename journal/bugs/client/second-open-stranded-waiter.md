# A second open stranded a waiting `open_and_lock` (75.1)

**Found by.** A model tester, who examined the fix of 4.12.

**Symptom.** A free record was unavailable for 1.5 s.

**Cause.** The test for a redundant open also refused a parked lock of the first open when it was woken, and left its waiter in
the queue.

**Fix.** It applies only to an open that is not the holder's oldest.

**Cost.** None.

**Tests.** `core/second_open_strands_lock_waiter`.
