# At `max_connections`, a running lock holder could not reconnect (70.1)

**Found by.** A model tester of the core's limits.

**Symptom.** After a restart, or a reset of the holder's connection, newcomers took all connections. Each attempt of the holder was
closed for a lease, and a newcomer got its lock.

**Cause.** The limit refused a connection before the peer was known, and the lease kept running.

**Fix.** The server accepts a reserve beyond `max_connections` and `max_connections_per_host`. Such a connection stays if it names a
session, or the owner of a confirmed client or of a recovery record. Otherwise it is closed at its EXCHANGE_ID, or after the timeout for
a first request. A newcomer is also refused if the clients that have yet to reclaim would no longer fit the limit and the reserve.
While the reserve is exhausted, the leases of disconnected clients and the grace period do not run.

Closing a stateless connection instead was rejected: every newcomer may have opened a file by then.

**Cost.** Where the descriptor limit decides, `max_connections` is 5% lower: 10,450 for 20,000 descriptors. A refused newcomer costs a
TLS handshake.

**Tests.** `core/connection_limit_loses_locks`, also with `--reset`, which now also has the holder write under its lock;
`TransportTest.TheReserveIsOnlyForClientsThatTheServerKnows`.

## One host's reserve

A host that exhausted its own reserve still lost its holders' locks. It must not stop all leases, or it could do that to every client.

**Fix.** The transport reports each such refusal. For a lease after the last one, that host's clients without a connection neither expire
nor miss the grace period. One that returns late has a whole period to reclaim. A renewal does no new work.

**Rejected** (not built). Closing the host's oldest unidentified connection instead: a flood would close the holder's before its handshake ends.

**Cost.** A dead client behind such a proxy keeps its locks while the refusals last, or until `admin revoke`.

**Tests.** `core/host_connection_limit_loses_locks`, `RefusedHostTest`.
