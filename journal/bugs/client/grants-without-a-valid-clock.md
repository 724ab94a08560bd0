# Local grants after a revocation (2.18): no fix exists

**Found by.** Earlier work.

**Paused machine.** A guest whose clocks all stop, and which then receives no packet, is in exactly the state that it
had before the pause. It granted a local lock in that state, so it does again. Only a round trip for each lock avoids
that, which is `use_delegations = false`, and a pause just after that reply gives the same overlap. The server refuses
the revoked client's writes in both cases.

**Kernel client.** Linux grants locks under a delegation without checking its lease. No message of the server reaches a
client that is cut off, so the only defense is to give it no delegation, which is the default.

**Dropped rewrite.** With that option, a stale page that Linux flushes and a deliberate rewrite with the same bytes are
the same WRITE. Applying it loses another client's record in the first case, and refusing it loses the kernel client's
own record in that page. The guard picks the outcome that is right for programs which lock what they write.

**Tests.** The open cases of 2.18.
