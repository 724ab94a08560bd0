# Leases ran out while the server read no renewals (2.6)

**Found by.** Independent model testers of the core and of the wire protocol.

**Symptom.** A blocked log, a slow user database or slow compounds occupied every event loop, and a renewing client lost
its lock.

**Cause.** The acceptor thread advanced lease time whatever the loops did.

**Options.** Stopping the clock whenever one loop stalls would let one client delay all expiries. Checking only the
socket misses a client that must first reconnect.

**Fix.** A client does not expire while its connection has input that the server has not read. Input that is paused
because the client reads no replies does not count. The clock stops only while every shared loop has been blocked for
500 ms, when nobody is served anyway.

**Tests.** The cases of 2.6.

**Cost.** One `ioctl` before a revocation. A wait for a silent holder grows by the time for which all loops were
blocked.
