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

# Again, at the real rate

The runs above had desktops at 1 lock a second and no records. These have 200 operations a second on real
records: 5.85 million a second in all.

**Set-up.** 194 virtual machines with 894 cores: 64 groups, each with a primary of 4 cores; 64 standby machines
of 2 cores, each in two groups; 59 client machines of 8 cores; three for etcd. 192 volumes with a skew of 0.3 were
assigned to the least loaded group in turn, so the busiest group has 1.16 times the mean. Each file has 256 KiB of
records, 100 GB in all. [close-across-machines.md](close-across-machines.md) suggests 80 groups of 8 cores and 100
client machines, which is 1,760 cores. We had half of that.

## Changes for this size

| Change | Reason | Gain |
|---|---|---|
| No probes on a connection without an open file or a call | 4,000 clerks on 64 groups would send 366,000 probes a second all day, twice the real work of a normal day | An idle connection sends nothing between lease renewals; a test counts it. Its first call after a silent failure waits 1.4 s |
| Clients connect to up to 128 groups, not 32 | Otherwise half of a clerk's groups cost a session in the storm | Primaries accepted no clerk's connection in the storm |
| `-o all_groups` for the mount, and listed referrals also from the root's filehandle | In the first run each primary accepted 58 connections in the storm's second, one from each mount | 58 became 0 on all but one primary. The mount's median wait did not change, because the packet rate is the limit |

## Results

Waits in ms. The first run had the shared-queue transport and lacked the mount's change.

| Arrival | Handoff p50 | p99 | Library p99 | Mount p50 | Desktops' p99: quiet | Worst | Holds checked |
|---|---|---|---|---|---|---|---|
| 1 s | 235 | 2,868 | 982 | 1,464 | 17 | 3,220 | 104 million |
| 1 s | 280 | 4,155 | 2,085 | 1,498 | 57 | 8,320 | 102 million |
| 5 s | 31 | 2,849 | 402 | 231 | 20 | 4,830 | 103 million |

The normal day fits, and the storm does not. Ten times the brief's storm is 2.5 million packets a second into the
primaries, or 39,000 each. They stopped at a mean of 25,000, with the server process on 1.1 of their 4 cores and the
rest of the machine, mostly tunnels, on 1.6. Even the close's later seconds reach 24,000, which is why spreading the
arrivals cut the median but not the tail; two primaries also lost 0.7 cores to the hypervisor in that run. We estimate
that a tenth of those packets are probes of clerks that have a file open on a group and are idle there. One probe for
each machine instead of each process would remove them; it was not built.

## Scaling

| Each process uses | Lock pairs/s | Of linear | Durable updates/s | Of linear |
|---|---|---|---|---|
| One volume | 830,249 (55 groups) | 97% | 402,714 | 84% |
| Eight files on any of 59 volumes | 416,913 | 46% | 238,989 | 54% |

The first row compares the same six and five groups, alone and with all others busy. The second divides by 59 times
their mean. It is worse than the 65% of ten groups. Clients on one volume sent one packet for each reply; on
several they sent 1.7, because a connection then idles past TCP's delayed acknowledgement. The primaries
received nearly the same packets a second in both, 26,000 and 24,600. An earlier attempt had nine primaries on
2-core machines by mistake, and reached 386,000 lock pairs.

## Three histories failed, because of the clocks

The second and third close and the update run on several volumes failed their checks, with 4, 13 and 1
violations. In each close's examples one machine was a party, and the intervals missed by 101 to 135 ms. In one, a
reader had seen an update 130 ms before it was made, which no server fault can cause. A UDP exchange then measured
the clocks: that machine was 93 ms ahead and its counterparts 31 to 58 ms behind, beyond the checker's assumed 100 ms.

Widening the tolerance to 160 ms passed the second close, but weakens the check. So we subtracted each machine's
measured offset in its histories' headers, and narrowed the tolerance to 30 ms. All three passed. The generator
should measure these offsets itself.

## Runs without figures

- With 55 s for set-up, four client machines were up to 5 s late, and their killed desktops blocked the clerks.
- With the starts spread over 3 s instead of 5 to 15, the root group reached its 11,000 connections, and processes on
  about half of the machines timed out after 30 s. The root is out of the close, but not out of the start.
- The first update run on several volumes did not finish its set-up while the root's primary was on a 2-core machine.

# Again, with 0.3.0

**Set-up.** e267cc7 with the [striped stream](../design/replication/replication-data-path.md) in its final form. 64 groups with primaries of 6 cores; 64 standby machines
of 3 cores, each in two groups; 72 client machines of 6 cores; one for etcd. Volumes, skew and files are as above. Of 241 machines, those with the least
stolen time under an echo load became primaries, and the 40 worst stayed idle. Both histories passed, with 72 million holds and 1.56 million updates each.

| Handoff p50 | p99 | Library p99 | Mount p50 | Desktops' p99: quiet | Worst | Echo p50 / p99 in the storm |
|---|---|---|---|---|---|---|
| 167 | 2,727 | 674 | 1,057 | 185 | 3,892 | 41 / 152 |
| 166 | 3,133 | 1,414 | 907 | 28 | 5,906 | 35 / 143 |

The echo ran from each client machine to one primary; these are the medians over the machines. Before the storm it took 3 / 8 ms. So the network is
saturated, and the target of 50 ms plus idle round trips is missed by a factor of 50. The median primary's server used 1.2 cores.

We had expected 64 groups to be enough, because each carries 0.16 of a close, and groups of the smaller cluster carried 0.25. But the limit is the
packets of the tunnels, which merge what goes to one peer. With eight client machines a primary received 39,000 packets in 13,000 of theirs. With 72 it
received 23,000 in the same 13,000. The storm needs about 28,000 for each of 64 groups, so about 80 groups would just carry it, and the sizing rule
asks for 160. The close's later seconds also ran at that limit, with 24,500, and a third of that is idle probes. So removing the probes would shorten
this overload, although it changed no wait within capacity.

Five primaries handed over during the two closes. Three had 1.4 to 2.1 cores stolen. Two had none: their own storm filled their links, while they used
about one core, too little to count as a surge. A surge of the log's bytes now counts too. That change has a simulated test, but no run at this size.

With one client machine and one volume for each group, all 64 made 1,438,538 lock pairs a second. Three of them made 75,834 alone and 81,666 then.

**A run without figures.** One of 80 client machines lost its speed after the ranking, and had not finished its set-up 30 s after the others.
We started again without it. An error in that restart cost the time that was meant for the scaling on several volumes, and for a close at half this size.
