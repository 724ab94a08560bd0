# Clients resume on a connection that they already have

## Problem

After a switchover of 15 ms, the close's users waited 640 ms. Each of 3,500 clients started a thread, polled three members, connected,
and made up to eight serial round trips: LIST_MEMBERS, BIND_CONN_TO_SESSION, EXCHANGE_ID, CREATE_SESSION, the negotiation, FIND_CALL, the
reclaim and RECLAIM_COMPLETE. After a silent failure they did not even start before their own timeout of 1.05 to 1.4 s, whatever the lease.
Standbys closed their listeners for a failover, because the polling would have overloaded the successor.

The roofline is one message to each client, and one round trip for its reclaim.

## The notice

| Option | Verdict |
|---|---|
| Derive the client's timeout from the lease | Helps only the silent case, and makes every slow reply a reconnection. |
| The old primary names its successor | Helps only the switchover, and saves no connection. |
| A callback on a session that the standby has prepared | The standby has no protocol core. It would need client IDs, sessions and a second check of the access rules. |
| **A call that the standby answers when it serves** | Built: AWAIT_PRIMARY, in the transport, beside LIST_MEMBERS. |

The connection stays unadmitted while it waits. So the rules, the certificate and the local user are checked at its first NFS call, by the
code that checks any connection, and nothing can be stale. The transport survives the promotion: only its handler changes.

A notice is a hint with the same content as LIST_MEMBERS, so acting on a late one is as safe as a slow connect. The client closes its old
connection first, and ignores epochs that are not later than its current one.

- The connections open 0.5 to 1.5 s after the session. A command that runs for a moment pays nothing, and after a failover they stay out of the backlog.
- A member's name in the reply removes duplicates, such as a configured name and a learned address, and tells the client when it has all standbys.
- With all standbys, an idle client stops probing, and a client whose connection closes waits 100 ms for the notice before it polls.
- Clients without a notice still poll. A standby leaves them in the kernel's accept queue for up to 300 ms while no member serves. They then cost
  the successor nothing, and are served at the moment of its promotion.

## One round trip for the session

A prepared session would have saved EXCHANGE_ID and CREATE_SESSION, but not the negotiation, whose CHECK_EPOCH and FIND_CALL need the
successor's log. RESUME_SESSION saves the same round trips without any state on the standby: it runs EXCHANGE_ID, CREATE_SESSION and SEQUENCE
unchanged, and the negotiation follows in its compound. After any error the client takes the standard path. A higher epoch proves that the old
session is gone, so BIND_CONN_TO_SESSION is skipped. One round trip precedes the reclaim, instead of five or six.

Half of the simulator's library clients use it at each new server instance.

## Found by the profile

At half of the close, `munmap` took 67 of the clients' 383 ms of CPU time in the first 100 ms: each connection had its own 2 MiB receive
buffer. It now passes to the next connection.

## Directory leases

A new primary changed no directory for 500 ms, for leases that usually nobody had. After its last reply, a primary that hands over now
logs the directories that are leased, and the successor waits only for those. It erases the row before its first reply, since the row does not
list its own leases. Recalling the leases first would remove the rest, and make the switchover wait for a silent mount. That was not built.

[fast-failover-figures.md](../../measurements/fast-failover-figures.md) has the results.
