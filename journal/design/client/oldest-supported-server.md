# The library supports servers from 0.4.0 on

**Problem.** The library tested 15 feature bits, read the instance files of 0.2.0, and had branches for a failover to an
earlier server.

**Decision.** A server has the extensions of 0.4.0 or none. One with an earlier set is refused with the upgrade step. Treating
it as a standard server would not work: it has accepted the client's offer, and would send private callbacks.

**A wrong guess.** The probes for 3 s after a client's last call, and the shutdown that waits for a restarted server, were
written for the wildcard records of 0.3.0, so they looked obsolete. Deleting them failed
`AShutdownThatMeetsARestartEndsOnTheNewServer`. The server still writes recovery records in advance, and a client that
left without reclaiming would keep those files in grace for a lease. They stay, under that name.
