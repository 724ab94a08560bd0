# One host used all client IDs, or all memory for their reply caches

**Found by** earlier work, and reproduced by an independent model tester of the wire protocol. Forty client IDs
with full reply caches aborted a server with 2 GiB. A host that filled `max_clients` evicted a sleeping client's
lock and kept newcomers out.

**Cause.** Every limit applied to one client ID.

**Fix.** `HostUsage` counts a host's client IDs and reply cache bytes. A host gets three times as many IDs as remain
free, and past that displaces no other host's state. Past 1 GiB it gets no new slots and no large cached replies.
A small fixed limit would not do: the load generator and proxies run thousands of clients from one address.

**Tests.** `wire/known_20_client_id_memory`, `wire/known_20_full_client_table`.

**Cost.** One host can use three quarters of `max_clients`. Locks and stateids are still limited only for each
client ID: a limit for the host would have to refuse lock transfers, which loses acknowledged locks.
