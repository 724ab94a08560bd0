# The close at ten times the size

**Set-up.** 61 virtual machines: ten groups of three members (8 cores for each primary, 4 for each
standby), 30 client machines of 8 cores, and one for etcd. Their network is a user-space tunnel with
a 2 ms round trip. Machines differ in speed by up to a factor of two. Before that, the same
namespace ran as 30 processes on one machine, with 900 desktops, with a clean history.

## Attempt 1: the root group collapsed during set-up

All 36,000 processes connected to the root group within a second. We had expected the limit of
11,000 connections to be the problem, and had made the library drop its connection to an unused
group. The real problem came earlier: with a 400 ms attempt timeout and at most 250 ms between
rounds, clients abandoned handshakes faster than the server's network completed them. The kernel
sent 817,000 SYN cookies and accepted 89,000 connections, and set-up never finished.

The fast retry is right for a client with locks to reclaim. A client without state now backs off
with full jitter, up to 3 s. The generator also got `--ramp-seconds`, because 30,000 desktops do
not boot in one second.

## Attempts 2 and 3: 200,000 handoffs requested within 1 s

Both reached 30,000 clients and 400,000 delegations, and completed only 15,000 to 19,000 handoffs a
second, with client machines half idle. Neither has figures: one client machine was so slow that it
missed the start in one run and timed out in its audit in the other, so the histories were
incomplete. We first blamed that machine alone. A lock benchmark then showed the ceiling: one
group completed 19,939 lock pairs a second at a median of 21 ms, about 40,000 round trips, and the
tunnel's processes used more CPU time than the server. The same server does several times that on
loopback. A handoff with its update is about six round trips, so one group's 20,000 need at least
3 s of this network, and no server could meet 50 ms at that arrival rate here.

## Attempt 4: the same files, arriving over 20 s

With the slow machine replaced, and desktops at 1 lock a second so that the network carries the
handoffs: 30,000 desktops, 4,000 clerks, 600 batch jobs on mounts, 400,000 files, 1.5 million held
locks, 200,000 recalls, and a Zipf skew of 0.3 over the volumes. The history of 3.7 million holds
and 653,681 updates was clean.

| Wait | p50 | p90 | p99 |
|---|---|---|---|
| Handoff, library | 23.5 ms | 155 ms | 451 ms |
| Handoff, mount | 35.7 ms | 299 ms | 1.23 s |
| Handoff, all | 26.1 ms | 162 ms | 580 ms |
| One LOCK at the server, in the same interval | 5.5 ms | 58.7 ms | 243 ms |
| One durable write, before the close | 7.3 ms | 13.6 ms | 22 ms |

The target of 50 ms plus round trips is missed. A handoff is two client round trips and one
replicated sync, and a single LOCK round trip already has a p99 of 243 ms. One cost is ours: a
clerk's first use of a volume pays for a referral and a new session, and with 43 files over ten
volumes that is nearly a quarter of its handoffs.

## Scaling from one group to ten

First measurement, closed loop, 460 processes for each group, one run each:

| Operation | 1 group | 10 groups | Of linear |
|---|---|---|---|
| Lock pairs/s | 19,939 | 128,795 | 65% |
| Durable updates/s | 6,591 | 46,604 | 71% |

This measures the slowest machine, not the design: every process used files on several volumes, so
each one spent its time waiting for the slowest group, while the reference was one arbitrary group.

Second measurement, on new machines: each group has its own three client machines and 460 processes,
which reach its volume through the root's referral. Each group ran alone, in turn, and then all ten
together. The reference is the sum of the ten single rates. One run each:

| Operation | Each group alone | Sum | Ten together | Of linear |
|---|---|---|---|---|
| Lock pairs/s | 16,903 to 35,974 | 311,628 | 278,440 | 89% |
| Durable updates/s | 6,418 to 12,438 | 93,719 | 92,544 | 99% |

A group's single run overlapped the previous group's audit, which may lower the reference a little.
Both measurements are true: the first is what users get if everyone uses every volume and one
machine is slow.

## Losing a primary

Ten closes of 3,000 desktops at once, one for each volume, with the 20,000 requests of each spread
over 10 s. One primary was killed in the middle. All ten histories were clean. The affected group
granted nothing for 1.33 s and its clients reclaimed 150,075 locks; in the other nine the longest
time without a grant was 32 ms, and no client reclaimed anything.

Their p99 handoff waits were 39 to 100 ms, and 271 ms on the root group, at twice the arrival rate of
attempt 4. So much of that attempt's 580 ms comes with clerks who use all ten volumes: from the
referral and new session at each first use, from 4,600 more connections to each primary, or from the
skew. We did not separate the three.

## Attempt 5: all 200,000 within 1 s, with complete histories

The history of 3.4 million holds and 646,871 updates was clean. The handoffs took 23.6 s, with a
median wait of 4.5 s and a p99 of 16.8 s. The 600 batch jobs, whose mounts already had sessions with
every group, had a median of 0.2 s against the clerks' 5.0 s. That points at session set-up: 4,000
clerks each open ten sessions in that second, through one root. Connecting to a clerk's volumes before
the close is the next thing to try.

## A fault found on the way

With a standby paused, `rangefs cluster status` printed nothing within 40 s: the paused process's
kernel accepts the connection, and the administration client waited 120 s for a reply. Probes now
wait 5 s.
