# Per-file grace and what is recorded

**Problem.** With a server-wide grace period, one switched-off desktop stops the firm for 90 s after
each restart. Finer grace needs durable knowledge of who may hold what, and that write is on the
critical path of every handoff.

**Record.** One entry per (client, file), written before the client's first OPEN reply and erased
without waiting at its last CLOSE. Locks and delegations are not recorded: a delegated lock is
unknown to the server anyway.

**When to write the waiter's entry.** Two orders were possible:

| Order | Handoff wait | After a crash |
|---|---|---|
| At arrival, in parallel with the recall | max(recall, sync) | Both clients are recorded, and nothing says whether the return completed |
| After the return (**chosen**) | recall + sync | The waiter's entry proves that the return completed |

The first looked like the obvious latency win. It saves only the shorter of the two terms, and it
lets a client whose DELEGRETURN reply was lost reclaim a delegation beside its successor with no way
to tell which claim is right. We did not build it.

**Reclaims write nothing.** A returning client adopts its old record. A restart with 3,000 clients
therefore needs no sync, and a second crash during grace finds the same records as the first.

**A client that returns but never finishes.** RFC 8881 section 8.4.3 flags such clients when grace
ends. With per-file grace that is not enough: a client that reclaimed an open but not its locks
could reclaim them after the next restart. Instead its files stay in grace while it renews; after
two grace periods it is fenced, and one lease later revoked.

**Cost in conformance.** Nine pynfs reboot tests (REBT2 to REBT4) assert that a new OPEN gets
NFS4ERR_GRACE while an unrelated client *without any state* has not returned. That is exactly the
wait that this design removes, and RFC 8881 section 8.4.2.1 allows removing it.
