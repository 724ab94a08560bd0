# A host name's second address was never tried (11.1)

**Found by.** An independent model tester of the clients.

**Symptom.** With IPv6 packets dropped, a client of a dual-stack name never reconnected after a restart, and lost its
lock.

**Cause.** Each attempt spent its whole timeout on the first address, and the next began there again.

**Fix.** `PendingConnection` starts the next address after 150 ms, and keeps the earlier handshakes pending. Clients and
commands share it.

**Tests.** `library/dual_stack_name_loses_lock`.

**Cost.** One more socket for each silent address while connecting.
