# Which clients the server keeps

## A full table

**Problem.** One connection could send 65,535 EXCHANGE_IDs, and nobody else could connect for a lease.

| Option | Why not |
|---|---|
| Do not count unconfirmed client IDs | One more request confirms each. |
| A limit for each connection | Sixteen connections fill the table, and pynfs runs 1,000 clients on one. |
| A limit for each address | A proxy, and every load test, has one address. |
| Evict the oldest idle client | The oldest are the honest ones. |

**Chosen.** Each connection protects the latest client that it created or bound. A full table evicts a client
that has no state and no such connection, or else one whose lease has expired. The limit on connections then
bounds what idle clients can occupy. The search walks the existing map from a cursor, at most 1,024 entries
a request, so there is no second index to maintain. Clients that each hold an open and renew can still fill
the table; they are users with access, and the administrator can revoke them.

## A laptop that sleeps

**Problem.** An expired client was revoked after ten more leases, 16.5 minutes, although nobody wanted its locks.

Raising that to two weeks is one constant, but has two costs.

1. Every restart would wait a whole grace period for the files of each desktop that was switched off in those
   two weeks. So after ten leases the client becomes *dormant*: its recovery record is erased and its state
   stays in memory. Its next message writes the record again, and no reply leaves before that is durable. A
   restart during the night costs the sleeper its locks, as it did before: it would miss the grace period.
   A flag in the record would have needed a new format for the same effect.
2. It did not help on a shared file. Another client's WANT_DELEGATION revoked any expired holder, and
   revocation covers the whole client. A delegation is only an optimization, so it now revokes nobody. The
   first version still revoked a sleeper that had no lock anywhere, and refused the delegation otherwise: one
   lock on another file could then prevent it for two weeks. Now the library gets its delegation beside the
   sleeper's open, whose next write or lock recalls it.

A sleeper that holds a delegation must still be revoked when somebody opens that file, because the server
cannot see its local locks. `prepare_for_suspend` exists for that reason.

## Sessions that nobody can destroy

A client whose CREATE_SESSION reply is lost starts again with EXCHANGE_ID and gets a second session. Sixteen such
losses filled its limit, and with two weeks of retention it could then not reach its own locks. Evicting the
oldest session would discard a reply cache that may still be needed, so only a session that never carried a
request is evicted.
