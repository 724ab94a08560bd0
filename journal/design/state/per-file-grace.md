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
could reclaim them after the next restart. Instead its files stay in grace while it renews; it is
then fenced, and one lease later revoked. reclaim-authorization.md has the timing.

**Cost in conformance.** Nine pynfs reboot tests (REBT2 to REBT4) assert that a new OPEN gets
NFS4ERR_GRACE while an unrelated client *without any state* has not returned. That is exactly the
wait that this design removes, and RFC 8881 section 8.4.2.1 allows removing it.

## A server-wide grace period as a setting

`server_wide_grace` gives software that expects it the conventional behavior. It stays off, for the reason
at the top.

| | Per file | Server-wide |
|---|---|---|
| pynfs `reboot` | 2 of 11 | 11 of 11 |
| A client is recorded | At its first open | At its RECLAIM_COMPLETE, whose reply waits for a sync |
| A request during grace | Parked for up to 1 s | NFS4ERR_GRACE at once |
| A file leaves a client's record | At its CLOSE or RECLAIM_COMPLETE | When the grace period ends |

Parking was not kept, because three tests send 1,000 such opens in turn and would need 1,000 s.

**A closed open, reclaimed after a second restart (REBT3).** During a server-wide grace period nothing new is
granted, so the old record is still true, and keeping it is the same as a crash before the client's
RECLAIM_COMPLETE. It is trimmed, durably, before the first new grant. Per-file grace serves the file as soon
as its own clients have completed, so there the record would have to be erased by the next client's open, on
the handoff's path. No real client reclaims what it has closed, so the default still answers NFS4ERR_NO_GRACE.

**Two failures on the way.** With a 30 s lease, REBT4c got NFS4ERR_NO_GRACE. The timestamps fit the Python
client needing the whole 30 s for its 1,000 reclaims, and it passes with the default 90 s. With that lease
REBT5 hung instead: it connects at the restart and sends its first request 85 s later, and the server closed
silent new connections after 30 s. Shorter leases had hidden that. The limit is now one lease.
