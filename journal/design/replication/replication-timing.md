# Failover time, standby loss and the cost of replication

The targets: new locks within 3 s of losing the primary, a write stall under 1 s on losing a standby,
a switchover under 1 s, and at least 90% of one server's lock rate and 70% of its durable updates.
The figures are in [docs/replication.md](../../../docs/replication.md).

## Timeouts

The lease is 1 s and the standby timeout 0.4 s. The primary uses 0.9 s of each lease, so it has 0.5 s
to remove a silent standby before it must stop replying. A failover costs the lease, one etcd request
and 20 to 200 ms until the epoch record commits and the server listens. A shorter lease was not tried:
the target leaves room, and a false failover makes 3,000 clients reclaim.

On one busy 32-core machine at the close's full lock rate, killing the primary stopped grants for
0.98 to 1.13 s in four runs. Writes stopped for 1.09 to 1.16 s in three of them, and for 7.6 s in one.
That run kept no logs and did not repeat. All three members and other work shared one disk, so a
stall of that disk is the likely cause, but it is unconfirmed.

## etcd on the members' machines

A machine that dies takes an etcd member with it, at the moment when etcd is needed. The first client
tried the endpoints in turn and stayed with the last one that had answered. On separate machines:

| Standby fault | Write stall | Cause |
|---|---|---|
| Pause, or partition | 0.82 s | The client had settled on the etcd member of that machine. |
| Power loss of etcd's leader | 1.29 s | One timeout during etcd's election, and a second on the dead endpoint. |
| etcd unaffected (8 cases) | 0.34 to 0.41 s | The standby timeout alone. |

The second row missed the target, and let the lease lapse. Now every request goes to all endpoints and
the first answer counts, which is safe because a repeated compare-and-swap only reads. With the
standby and an etcd member paused together on one machine, removal takes 0.41 to 0.69 s. On separate
machines the new client was measured only with etcd unaffected (0.35 to 0.39 s for a pause); the loss
of etcd's leader together with a standby was not repeated there.

## Cost

A lock reply checks the lease with two atomic loads and a clock read, and its cost is below the noise:
single ratios ran from 0.78 to 1.25. Across machines the network limited both setups to about 34,000
pairs/s. A durable update adds one round trip to the standbys to the client's own, which explains the
0.70 at a 3 ms round trip. Sending from the store's commit thread would save a thread handoff, but
that is microseconds against milliseconds here, so it was not built.

## A false alarm

One timeline showed stable writes completing while an in-sync standby was paused, on one client
machine but not on the others. They were the load generator's set-up writes, recorded at the machine's
uptime because the run's start time was not yet set. On machines that had just booted, that fell
inside the run. The switchover at that time is left out of the figures.
