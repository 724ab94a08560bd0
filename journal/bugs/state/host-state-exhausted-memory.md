# One host's opens and locks exhausted the server's memory (9.3)

**Found by** earlier work, and reproduced by an independent model tester of the wire protocol. With 500 opens under each of
2,000 client IDs, the server aborted with `std::bad_alloc` at 1 GiB.

**Cause.** Stateids and locks were limited only for each client ID, and delegated ranges only for each delegation.

**Fix.** `state_limits` keeps an estimate in bytes for each host, because a stateid's owner name can be most of its size.
Transfers and reclaims have four times the limit, so a host at the limit still returns its delegations. Expired clients
keep their state for 14 days, which would have kept their host out, so they are revoked from half of the limit on. Delegated
ranges have a separate count: in the same estimate, 20,000 fragmented files could have made an honest host's locks fail.

**Tests.** `wire/many_client_ids_hold_state`, also with `--expired`.

**Cost.** One atomic addition, shared by the host, for each lock at the server. Not timed. The estimate omits the state of
each open file, so the real memory can be a few times higher.
