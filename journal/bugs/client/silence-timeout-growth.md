# Each stalled connection was replaced later than the previous one

**Found by.** An independent model tester of the core.

**Symptom.** With a lease of 8 s, a busy writer lost its lock at the third stall.

**Cause.** The silence timeout doubles at each drop. Only a probe's reply reset it, and a busy client sends no
probes.

**Fix.** Any reply within half of the initial timeout resets it, unless it may have overtaken a write.

**Tests.** The fault case 4.7 `stalled_connection_loses_lock`.

**Cost.** None.
