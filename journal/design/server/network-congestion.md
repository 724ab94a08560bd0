# A close on a network that is too slow for it

## Problem

Earlier runs on separate machines had slowed the close down to fit the network: tunnels with a round
trip of 2 ms that carry about 50,000 requests a second. The unmodified close offers over ten times that.
Its 120,000 handoff messages would fit into 3 s, but the p99 was 13 to 14 s. The recalled desktops got
18,000 locks a second, most of the network.

Write priorities did not help, because the queue was not in the server. Pacing gives bulk replies a fifth
of a loop's time, which was about as much as the network could carry.

## Options

| Option | Verdict |
|---|---|
| Always pace harder during recalls | Costs every site throughput for the sake of slow networks. Not built. |
| Pace harder when the bulk queue is long | It is short while the network holds the queue. Not built. |
| **Pace harder while recalls are answered late** | Built. |

After eight replies in a row that each took 10 ms more than their connection's shortest round trip, a
loop writes only enough bulk replies to serve each connection every 0.4 s. A lower rate would approach
the 0.7 s after which the library, in a replica group, gives up on a probe. Subtracting the shortest
round trip keeps distant sites from counting as congested.

## Result

One server and four client machines with 8 cores each, alternately:

| | p50, s | p99, s | All handed over, s |
|---|---|---|---|
| Before | 3.9, 3.7, 2.6 | 13.7, 14.4, 12.7 | 21.9, 19.6, 16.0 |
| With the rule | 2.7, 3.2, 2.1 | 12.8, 12.1, 9.8 | 15.2, 18.2, 15.2 |

We expected a factor of three and got about a sixth, in each of three pairs. The desktops' rate did fall,
to about 7,500 locks a second, but handoffs did not take up the room: one machine completed as few as 125 a
second and then 1,314 at once. That looks like retransmission back-off after packet loss, and the server
had retransmitted 620,000 segments over all runs. It was not traced. Clerks may also be waiting for
records that slowed desktops hold.

A network that carries the close was not available, so the full rate between machines remains unmeasured.

## Review

The count of late replies never expired, and a loop may send recalls without reading their replies. A
review by another model showed a bulk client falling to under 800 replies a second in a later, healthy storm.
The count now expires after 250 ms; the table is from before that. Two findings remain. A probe can spend
0.4 s of its 0.7 s in the bulk queue, so packet loss on top causes a reconnect. One slow holder with eight
recalls in a row also counts as congestion.

[transport-scheduling.md](transport-scheduling.md) remeasures these heuristics with range delegations.

## Later

Pacing has been removed. [close-across-machines.md](../../measurements/close-across-machines.md) traces the stall to the
tunnels, and has the full rate between machines.
