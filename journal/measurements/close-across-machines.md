# The close at the real rate, on separate machines

## Problem

No close had run between machines at 200 operations a second for each desktop. The full one took 12 s,
and [network-congestion.md](../design/server/network-congestion.md) left a stall untraced. Range delegations and the cache
should now have made the rate fit.

## Set-up

Virtual machines joined by user-space tunnels, with an MTU of 60,000. Eight primaries with 8 cores, eight
standby machines with 4 cores (two groups each), ten client machines with 8 cores, and three for etcd.
Batch jobs use a mount on their client machine. Each file has 256 KiB of records, because populating runs at
about 45 MB/s for each group; the working set is still 512 records. Each client machine ran one part of
`rangefs-load`, and all histories were checked together. Every run with figures passed.

## Roofline

| Echo test | Result |
|---|---|
| Idle round trip, ten pairs | p50 1.6 to 3.6 ms |
| 80 connections to one server | 16,000 round trips/s at a p50 of 4.5 ms |
| 640 connections: one 8-core server; one 4-core server | 36,000/s at 13 ms; 80,000/s at 6 ms |
| 4,000 connections to another 8-core server | 86,000/s |
| 640 connections, 4,200 bytes | 32,000/s, or 135 MB/s each way |
| One client machine | 19,000 to 49,000/s |
| One link, 60,000 bytes | 94 to 119 MB/s |

The storm's second has 35,000 writes, 160 MB to each standby, and 250,000 packets into the primaries.
That needs two groups for the links and three to seven for the packets, with no headroom. A handoff in the
library is two round trips and one replicated sync, which is a third round trip: about 8 ms. A durable
write alone took 5.5 ms, so the target is about 18 ms for handoffs and 16 ms for desktops.

## Results

Waits in ms. "Paced" is the transport that delayed its replies to recalled desktops. "Shared" is the one
without pacing in which all loops share a queue (add1a8a).

| Groups | Transport | Handoff p50 | p99 | Library p99 | Mount p99 | Desktops' p99 | Note |
|---|---|---|---|---|---|---|---|
| 8 | Paced | 16.6 | 169 | 44 | 258 | 38 | |
| 4 | Paced | 87 | 953 | 497 | 1,149 | 805 | |
| 8 | Shared | 10.5 | 58 | 23 | 90 | 21 | |
| 8 | Shared | 11.6 | 69 | 30 | 103 | 23 | |
| 8 | Shared | 14.1 | 107 | 81 | 180 | 38 | A primary lost 0.9 cores to the hypervisor |
| 4 | Shared | 20.7 | 123 | 52 | 176 | 44 | |
| 8 | Shared | 21.3 | 414 | 282 | 767 | 2,080 | 5% writes; a primary lost 0.9 cores |
| 1 | Paced | 2,890 | 7,520 | 6,310 | 8,170 | 11,800 | 64 KiB in each file |
| 1 | Shared | 2,010 | 6,040 | 4,810 | 6,580 | 8,320 | The same |

The transports did not alternate, so the gain from removing pacing is indicative only. The target is
missed. The library is near it; the mount's 13% of the handoffs set the p99, because the kernel looks up each
path component and sends the open and the lock separately, and each is a round trip of 2 to 4 ms here.

The tail follows the slowest primary. We first took the bad runs for effects of the faults injected in them.
But their waits rose at 3.0 s, before the fault at 3.5 s, and in each the hypervisor had taken 0.9 to 2
cores from one primary, against under 0.6 in the good ones.

## Beyond capacity

One group is overloaded before the close starts: it completes 8,800 of 12,600 writes a second. We suspected
the replication code, because the link carries 110 MB/s of echo and the log got 40 to 50. The sockets
showed otherwise: the primary's send queue held 2.9 MB, the standby's receive queue was empty, and the
tunnel's own connection was limited by its receive window for 40% of the time.

| Phase | Durable writes/s | Desktop operations/s, of 585,000 | Write p50 |
|---|---|---|---|
| Quiet | 8,839 | 478,000 | 260 ms |
| Storm | 8,403 | 245,000 | 403 ms |
| Rest of the close | 9,203 | 256,000 | 436 ms |
| After | 11,241 | 518,000 | 260 ms |

Throughput stays at 75% or more of its peak. Desktops, clerks and batch jobs all wait 5 to 8 s at the p99.
Bystanders wait 16 s: each of their operations needs several commits in turn, so they fall behind fastest. In
the paced run one standby lagged by over 0.4 s and left the in-sync set for 24 s. That also happened in
several groups while files were populated.

## The untraced stall

The echo test reproduces it without rangefs. With 4,000 connections to one server, two client machines got
740 and 820 round trips a second at medians of 0.8 and 0.6 s, while the other eight got 5,800 to 24,600 at 9
to 25 ms. The server counted 4,600 retransmissions and 960 timeouts in those 3 s. So under overload the
tunnels starve some machines, which is the "125 a second and then 1,314 at once" of the earlier run.

The close adds real loss. The tunnel device queues 2,000 packets. When 3,500 connections each have a reply
pending, it drops: 1,400 to 4,100 packets a second while 3,000 desktops warmed their caches on one group, with
up to 1,100 retransmission timeouts a second, and 3,100 to 5,700 in the storm. A lost reply is the only packet in
flight on its connection, so it waits for a tail loss probe or a timeout of 200 ms.

The earlier close offered ten times the network's rate throughout. Now the drops end after the storm's first
two seconds, and all ten client machines completed handoffs at the same rate (350 to 359 in the first second).
With four or eight groups no packet was dropped.

## Faults in the storm

Four generators ran at once on disjoint volumes, so that each fault has its own figures and a control.
The fault came 0.5 s into the storm, except the partition, which came 0.2 s before it. "Back" is the end of the
last 100 ms in which the desktops' p99 was above 60 ms, their level in an undisturbed close on these machines.

| Fault | No lock for | Back after | Reclaimed locks | Transport |
|---|---|---|---|---|
| Primary killed | 1.07 s | 2.5 s | 19,033 | Paced |
| Primary paused | 1.19 s | 2.8 s | 19,043 | Paced |
| Primary killed, etcd's leader paused | 1.11 s | 2.3 s | not separable | Paced |
| Primary and etcd's leader paused | 1.20 s | 3.2 s | 19,032 | Paced |
| Primary's machine cut off | 1.17 s | 2.7 s | 19,125 | Shared |
| Standby paused; with etcd's leader | Writes' p99 369 ms in both | 0.5 s; 0.7 s | 0 | Paced |
| Standby's machine cut off (two groups) | No write for 0.32 s | 1.3 s | 0 | Shared |

- There is no stampede. The volume that lost its primary's machine sent 288,455 requests, and its control
  284,034. Caches survive, and each of the 18,750 held locks is reclaimed once.
- A desktop keeps its locks and its cache, but its operations are serial, so it stops at its next write or
  cold read: the rate halves every 100 ms. After the failover it catches up at two to three times its rate,
  and that backlog is most of the time until "back".
- Control volumes reclaimed nothing and never went 80 ms without a grant. Their desktops' p99 in the storm was 21,
  44, 84 and 604 ms. The last one began before the fault.
- etcd's leader alone: no primary changed, and no gap exceeded 9 ms. The run's tail was bad (handoff p99 617
  ms) from before the fault; one primary lost 2 cores to the hypervisor.
- A client machine with 300 desktops was cut off for 8 s. 2,124 handoffs waited for it, at most 9.7 s: TCP
  retransmits up to 1.7 s after the link returns. No lock was lost. Other files had a handoff p99 of 292 ms, in a
  run in which two primaries lost 1 and 1.3 cores, so an effect on them is not excluded. A machine that stays
  away blocks its files for the lease, as [failures-at-full-size.md](failures-at-full-size.md) measured.

No stall outlasted a failover. The 1.29 s with etcd's leader and a standby did not recur.

## Again with the final transport

The shared queue was then dropped for connections owned by each loop, without pacing. These runs have that
server, on the machines of the [tenfold close](ten-times-close.md): primaries of 4 cores and standbys of 2. Each
is an eighth of the close on one group, and they ran at the same time.

| Fault | No lock for, s | Back after, s |
|---|---|---|
| None: handoff p99 57, 65 and 80 ms; desktops' p99 17, 22 and 36 ms | | |
| Standby paused: no write for 0.31, 0.37 and 0.39 s | | 0.6, 0.6, 0.7 |
| Primary killed; successor has 2 cores | 1.5, 1.8 | 8.0, 9.2 |
| Primary paused; successor has 2 cores | 1.15, 1.19, 1.30 | 7.3, 10.3, not by the end |
| Primary killed; successor has 4 cores | 0.95, 1.06 | 2.5 (two later spikes), 2.1 |
| Primary paused; successor has 4 cores | 1.31 | 3.2 |

The slow recoveries looked like a regression. But the 2-core successors received only about 10,000 packets a
second, and failing back to the 4-core machines restored the earlier times. So a standby that is enough to follow
the log can be too small to serve. The whole close on eight such groups had a handoff p99 of 551 ms and a desktops'
p99 of 1.1 s; one primary lost 0.8 cores to the hypervisor. Three more runs have no figures. One finished its set-up
27 s late, and two never ran their load. We did not find why.

## Mistakes

- Desktops seemed to send 16 extra requests a second. They were the probes of half a minute of waiting
  for the start, charged to the first operation.
- Auditors' owner numbers collided when parts had different sizes. The checker refused that run, and it was
  repeated.
- One part missed the start by 0.2 s, and its killed desktops blocked all other parts' clerks. Four queued runs
  were lost with it.

# Again, with 0.3.0

The target was that four groups give shorter waits than eight did above: a handoff p99 of 58 to 107 ms beside a
desktops' p99 of 21 to 38. It is missed by a factor of seven or more. These machines were slower than the earlier ones,
so the runs do not show whether the earlier machines would have met it.

The figures above and in [ten-times-close.md](ten-times-close.md) left the manual, because they were not measured again.
So did these costs of 0.2.0: with 375 desktops and 5% writes, a primary used 1.1 cores, and 1.6 at the peak; with
3,000 desktops and 100,000 files it used at most 383 MiB.

## The close

The set-up is as above, with standbys of 4 or 8 cores and `--clock-server`. Every run is listed, in order, with
waits in ms. 1838a70 is 0.2.0. The desktops' p99 is that of their worst phase.

| Commit | Groups | Handoff p50 | p99 | Desktops' p99 | Library p99 | Mount p99 | Slowest primary's MB out in the storm |
|---|---|---|---|---|---|---|---|
| 1838a70 | 4 | 140 | 1,267 | 1,611 | 669 | 1,606 | 82 |
| 92db123 | 8 | 17 | 77 | 33 | 45 | 111 | |
| 92db123 | 4 | 99 | 737 | 369 | 345 | 831 | 85 |
| 92db123 | 4 | 92 | 849 | 671 | 491 | 1,030 | 78 |
| *Second choice of machines* | | | | | | | |
| fd0ed38 | 4 | 109 | 1,393 | 3,355 | 977 | 1,732 | |
| *Third choice, as in the manual* | | | | | | | |
| fba1dec | 4 | 61 | 780 | 638 | 283 | 1,003 | 81 |
| fba1dec | 8 | 23 | 186 | 101 | 112 | 367 | 49 |
| fba1dec | 8 | 31 | 605 | 1,611 | 272 | 1,077 | 38 |
| fba1dec | 4 | 398 | 2,987 | 8,590 | 1,846 | 3,866 | 38 |
| fba1dec | 8 | 29 | 568 | 2,550 | 385 | 1,017 | 37 |
| fba1dec | 4 | 431 | 2,950 | 7,248 | 1,985 | 3,685 | 43 |
| 1838a70 | 4 | 318 | 2,221 | 2,550 | 1,160 | 2,690 | 63 |
| fba1dec | 4 | 125 | 902 | 805 | 479 | 1,063 | 65 |
| 1838a70 | 4 | 204 | 1,642 | 2,416 | 857 | 2,117 | 70 |
| fba1dec | 4 | 243 | 1,823 | 3,087 | 1,201 | 2,171 | 54 |
| 1838a70 | 4 | 202 | 1,884 | 3,087 | 1,068 | 2,292 | 62 |
| fba1dec | 8 | 28 | 835 | 1,812 | 428 | 1,293 | 35 |

- The network is the limit. One of four primaries must send about 110 MB in the storm's second, 80 of them to its
  standbys. In the best run of fba1dec on four groups, two primaries had 3.8 and 4.0 MB in a replication socket's send
  queue, while the server used 2 of 8 cores. Version 0.2.0 had a p99 of 1,267 to 2,221 ms here,
  against 123 ms for its shared-queue variant on the earlier machines.
- 0.3.0 needs fewer packets, but no fewer bytes. Primaries that kept up received 33,000 to 36,000 packets in the
  storm's second, against 41,000 to 45,000. The waits of the two versions overlap, so these runs show no gain in them.
  Fewer bytes would need a smaller log entry, or one standby forwarding to the other; neither was built.
- Choosing machines did not work. After the first four runs we added twelve, and assigned roles by their echo
  throughput and stolen CPU time. Both changed within minutes: the primary that had lost 0.02 cores later lost up to 2.5,
  and eight groups went from 77 ms to between 186 and 835. We did not run 92db123 on the later machines, so a
  regression after it is not excluded by measurement. The power losses below ran on other machines at the same time as
  the third to seventh runs of the last set, and may have shared hosts with them.
- Standbys often left the in-sync set as slow, also in storms. No primary changed while its desktops
  held locks. In two earlier runs one handed over while the desktops warmed their caches; one of those machines was
  losing 1.8 cores.

The last three runs of 0.2.0 failed their checks with 2, 4 and 4 overlaps. Its generator cannot measure clock
offsets. A UDP exchange showed two client machines 122 ms apart, beyond the checker's 100 ms, and all ten
overlaps were between those two. All three pass with a tolerance of 150 ms, which gave their figures.

Three runs have no figures: two ended their set-up 10 s late, and one started before its volumes existed.

## Power losses

Four groups with 8-core members, and one close over all of them. Each primary took a snapshot 7 s before the storm. A
separate generator with four processes took 200 locks a second on the affected volume, and its longest gap is "no lock".
That is stricter than the earlier figure, which ended with the first grant to any of the volume's processes. "Normal" is
the start of the first second in which each 100 ms has a desktops' p99 below 60 ms. All times are in seconds.

| Commit | Power loss | No lock | Normal after | Handoff p99 | Desktops' p99 | Reclaimed locks |
|---|---|---|---|---|---|---|
| 92db123 | None; a primary handed over in the set-up | 0.04 | | 0.80 | 1.28 | 38,301 |
| 92db123 | Primary | 1.45 | | 2.12 | 2.08 | 38,215 |
| 92db123 | Whole group | 2.89 | | 3.75 | 4.03 | 38,053 |
| 92db123 | Primary | 1.52 | | 1.91 | 1.88 | 38,036 |
| 92db123 | Whole root group | 3.54 | | 4.75 | 5.37 | 38,010 |
| fd0ed38 | None | 0.04 | | 0.54 | 0.49 | 0 |
| fba1dec | None | 0.04 | 4.7 | 0.82 | 0.47 | 0 |
| fba1dec | Primary | 1.47 | 7.2 | 1.97 | 1.75 | 38,091 |
| fba1dec | Whole group | 3.83 | 10.0 | 5.30 | 5.91 | 37,983 |
| fba1dec | Primary | 1.56 | 3.1 | 2.01 | 2.08 | 38,108 |
| fba1dec | Whole root group | 2.90 | 5.2 | 3.37 | 3.49 | 38,132 |
| fba1dec | Root group's primary | 1.53 | 4.4 | 2.73 | 2.42 | 38,417 |
| fba1dec | Whole group | 2.79 | 6.6 | 3.20 | 3.22 | 38,046 |

A successor served 1.0 to 1.4 s after the loss. We did not trace the remaining 0.1 to 0.5 s, in which about 1,200
clients reconnect. A restarted group granted a lock 1.4 to 1.6 s after its last process started.

Every history passed, with 12.8 million holds, and each audit read back over 240,000 records without a failed call. So
the read-back that once timed out after a power loss did not recur in these ten, and stays unexplained. `rangefs check`
passed on all twelve stores after each of the two series.

# With the striped stream

[replication-data-path.md](../design/replication/replication-data-path.md) excludes the regression, and has the changes since the runs above. These are all runs of
3b98ed3, in order, on 24 machines of 6 cores and 13 of 3. Before each row the machines were ranked again by their stolen time under an echo load.
Every history passed, with 7.3 million holds, or 6.1 million in the last.

| Groups | Client machines | Handoff p99 | Library p99 | Mount p50 | Mount p99 | Desktops' p99 | Echo p99 in the storm |
|---|---|---|---|---|---|---|---|
| 8 | 8 | 88, 88, 98 | 37, 42, 45 | 29, 44, 39 | 183, 165, 162 | 24, 36, 36 | 17, 23, 16 |
| 8 | 14 | 72, 36, 54 | 58, 21, 31 | 35, 24, 30 | 98, 46, 84 | 42, 22, 26 | 10, 11, 15 |
| 4 | 14 | 948, 488, 1,479 | 300, 195, 591 | 415, 158, 941 | 1,124, 618, 1,692 | 671, 520, 1,275 | 21, 43, 14 |
| 2 | 14 | 6,537 | 2,864 | 5,490 | 6,665 | 5,369 | |

- **The first row was limited by its client machines.** Their threads woke 7 to 10 ms late at the p99, against 2 ms with 14 machines.
- **The target of about 14 ms is missed.** In the two runs of the second row without a handover, the library's p99 was twice the echo's, and a handoff is two
  round trips. The mount's median is 2.6 to 4.2 times the library's; we did not trace that here.
- **Four groups were much worse than the 88 to 124 ms of the comparison of streams.** One group decided it. Its primary carried 99 of 128 MB, with an echo
  median of 248 ms to its standby; the other three primaries sent 113 to 128. The ranking had put that machine fourth of 24, so stolen time does not predict everything.
- **Five primaries handed over during a set-up**, 8 to 32 s before the timed work: in the first run of the second row, the first and third of the next, and both
  of the last. Their successors had 3 cores. The set-up saturates the links, last with the desktops' first reads, and the detector recognizes only surges of writes and
  of CPU time. We did not trace each one. This is not fixed. None handed over in the timed work.
- **Beyond capacity**, two groups completed 11,797, 12,708, 12,519, 9,851, 11,050, 12,165, 10,939, 11,824 and 13,330 writes in the run's nine seconds. The fourth is the storm.

## Scaling

| Eight groups | Each alone | Sum | Together | Each process on any volumes |
|---|---|---|---|---|
| Lock pairs/s | 17,374 to 27,649 | 184,912 | 191,610 | 135,711; 136,102 |
| Durable updates/s | 9,152 to 18,651 | 103,606 | 86,263 in six groups, which had 77,979 alone | 81,168 |

We stopped the other two groups' generators during their audits by mistake, so they have no figure. The last column's second lock run and its update run came
seven to ten minutes after the others, on the same machines. It has 73 to 78% of linear, below the target of 80%. Eight times the slowest group is 139,000 lock pairs
and 73,000 updates. A primary also received 1.3 packets for each reply, because an idle connection acknowledges its last reply separately.
