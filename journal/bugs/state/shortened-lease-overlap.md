# Two holders after a shorter lease and two restarts (2.4)

**Found by.** An independent model tester of the core.

**Symptom.** A client with 75 s of its old lease left granted a lock inside that of another client.

**Cause.** The shorter period was stored when the last RECLAIM_COMPLETE executed, but a client learns it from the reply.

**Fix.** It is stored no earlier than the end of the grace period, when no deadline of the previous instance remains.

**Tests.** `core/shortened_lease_overlap`.

**Cost.** A second restart within the old period has the old grace period.
