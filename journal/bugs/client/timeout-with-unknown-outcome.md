# A call that timed out can have had an effect (1.12): no fix exists

**Found by.** Earlier work.

**Symptom.** If the server's replies stop, an open with a timeout fails although it has created or truncated its file,
and a lock that timed out is held until its reply arrives.

**Why no fix exists.** Take two runs in which the client receives nothing after it sends the request: in one the request
is lost, and in the other the reply. The client sees the same in both, so it returns the same at its timeout. Success is
wrong in the first run, and "no effect" in the second. A further round, such as a creation that becomes real only when
the client confirms it, moves the same two runs to the last message. The only other choice is not to return, which a
caller gets by passing no timeout.

**What holds.** SET_DEADLINE keeps the effect from happening after the call has returned. The late lock excludes others,
so nothing overlaps, and it ends with the reply or the lease.

**Tests.** The open case of 1.12.
