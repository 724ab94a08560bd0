# What limits a group between machines

## Problem

[close-across-machines.md](../../measurements/close-across-machines.md) ended with a handoff p99 of 780 to 2,987 ms on four groups, and
could not exclude a regression since 0.2.0. All figures below are from the same kind of virtual machines. Waits are in ms,
and every history passed.

## No regression

Two independent groups each had an eighth of the close, from one client machine. The versions alternated on the same nine
machines, each with its own clients and fresh data. Each cell is the handoff p99 and the desktops' p99.

| | First group | Second group |
|---|---|---|
| 0.2.0 (1838a70) | 212 / 84, 40 / 28, 33 / 24 | 30 / 22, 24 / 17, 19 / 15 |
| 1566de1, each after a run above | 42 / 21, 36 / 23, 50 / 31 | 26 / 19, none, 32 / 22 |
| 1566de1, before that series | 46 / 23, 45 / 25, 33 / 21 | 40 / 30, 47 / 36, 30 / 23 |

The missing run's primary found its port still in use. The ranges overlap. In the storm a primary of 1566de1 received
16,500 to 19,700 packets, against 23,300 to 26,400, for the same bytes. Its detector removed a standby five times in eleven runs,
never in a close. The lower peak rate of updates plays no part: these groups commit 4,500 a second.

## The tail is the slowest host's

One of those groups then took a quarter of the close, at 25 to 35 / 18 to 20 in four runs. So the load of four groups fits,
and we expected the whole close to do so too. On 23 new machines it had 1,231 to 1,641 / 1,476 to 2,282.

A closed-loop echo before a run had never predicted such results. So `echo` got an open-loop mode, and ran beside the close at 200
messages a second from each primary to a standby:

| Primary | Stolen cores | Echo p50 before the storm | Echo p99 in the storm, three runs | MB sent in the storm |
|---|---|---|---|---|
| 0 | 0.3 to 0.4 | 2.1 to 3.6 | 18, 12, 17 | 103 to 106 |
| 1 | 0.8 to 1.0 | 4.4 to 6.6 | 97 (as a standby), 457, 138 | 73 |
| 2 | 0.1 | 1.7 to 2.1 | 10, 9, 11 | 104 to 106 |
| 3 | 0.6 to 0.9 | 4.3 to 5.5 | 452, 483, 455 | 68 to 72 |

Two primaries were on oversubscribed hosts. Their streams carried 19 to 22 MB/s of the 38 that a standby needs. Every clerk uses
every group with eight threads, so those threads end up waiting for the slow groups, and the median rises too. Six client machines instead of ten
changed nothing.

The stolen time under a fixed echo load told the machines apart, from 0 to over 3 cores, and agreed with these runs of the
previous four minutes.

## One connection carried half a link

The slow primaries sent 135 MB/s to ten machines while the desktops warmed their caches, but only 20 to 35 MB/s to each standby
while files were populated. The echo test had always used many connections, and the log stream one. On ten links, one connection carried
38 to 230 MB/s, and four or eight about 1.8 times as much. The tunnels seem to hash each connection onto one of two paths, as a bonded link does.

So the stream is now striped. Each message names the connection of the next one, which needs no sequence numbers, no reordering
buffer and no further receiving thread. The sender picks the connection with the least unacknowledged bytes, but keeps the first until that has a
backlog of 64 KiB, so a light load sends the same packets as before. Four connections gained nothing in two of twenty trials, so there are eight.

The whole close on four groups, alternating on the same machines (4f0afe6, and the same with one connection):

| Connections | Handoff p99 | Library's | Desktops' p99 | Slowest primary's MB in the storm, of 129 |
|---|---|---|---|---|
| 1 | 455, 287, 230 | 145, 126, 86 | 604, 268, 117 | 99, 104, 113 |
| 8 | 104, 124, 88 | 49, 51, 42 | 50, 122, 55 | 126, 125, 125 |

That version had a cost. While files were populated, commits often stalled for 200 to 600 ms: eight batches of up to 2 MiB shared the link, so the
oldest took up to eight times as long. And one echo waited 1.2 s behind eight send buffers, which a heartbeat cannot afford. Batches are now
split into messages of 112 KiB, and each further connection buffers 400 KiB. In the tenfold close, 52 of 64 primaries then logged no such stall.
Snapshots still use one connection.

## What did not help

The machines' speed changes within seconds, which hid every effect when variants alternated each second. So one
build (c93ed65) switched them every 0.5 s, under 4,500 writes a second for each group. Each ratio is the median of 27, against the
neighboring periods without a variant. Standard errors are 0.02, and up to 0.06 for the p99.

| Variant | Write p50 | Write p99 | Server's CPU time | Packets sent |
|---|---|---|---|---|
| The commit thread sends each batch itself | 1.00 | 0.94 | 0.90 | 0.99 |
| Also, the thread that reads an acknowledgement runs the callbacks | 0.98 | 1.04 | 0.88 | 0.99 |
| Each mutation is sent at once, not when the previous sync has ended | 0.98 | 1.00 | 1.14 | 1.28 |
| A commit always waits only for the faster standby | 0.84 | 0.84 | 1.03 | 1.00 |

- **A durable write already is two round trips and a sync.** On one group its median was 5.5, beside echoes of 2.1 to the primary and 2.1
  to a standby, and a sync of 0.7 to 0.9. The rest is the wait for a sync in progress, and for the slower standby. The first three variants
  were dropped; the first would also let a full socket block the log. The fourth stays on demand, because a takeover then needs more members.
- **Fewer, larger batches.** A pause of 1.7 ms after each send saved 9 to 28% of the packets that the primary sends, and added 1.1 to 1.3 ms to each write.
- **CUBIC instead of these machines' BBR** gave 35 / 20 and 25 / 19, against 33 / 20 and 29 / 18.
- **Retransmission timeouts** are rare: a primary had none in most storms, even overloaded ones, and at most seven.
- **Fewer bytes.** A standby receives 4.4 kB for each record of 4,096 bytes, so framing is 7%. We did not try compression or deltas:
  the generator's records say nothing about real ones.
- **One standby forwarding to the other** would not relieve a limit for each connection, and makes one standby depend on the other.
- **No idle probes.** Two groups each had an eighth of the close, but all 4,000 clerks of the tenfold one. Removing the probes
  altogether saved 7% of the packets into a primary in the storm, and a third afterwards. The handoff p99 was 34 and 20, against 22 and 30.
  A safe design exists: a client keeps an idle connection to each standby, which closes it at a failover. It triples the
  connections, and a successor must close thousands before it serves. We did not build it. It would help [beyond capacity](../../measurements/ten-times-close.md).
