# 36,000 clients that start within 3 s

## Problem

In the [tenfold close](../../measurements/ten-times-close.md), starts spread over 3 s filled the root group's 11,000 connections, and
clients timed out after 30 s. A client held its connection there for eight round trips and an idle second, only to
read the list of volumes. At 12,000 starts a second, that second alone exceeds the limit on any network.

## Set-up

Nine client machines with 8 cores ran 4,000 library clients each. A client connected at a random time within 3 s
and read the attributes of one of 192 volumes, on four groups. The root's primary had 4 cores.

The first attempt had three client machines, and 61% of the clients failed. It measured those machines: they had
no idle CPU, and ran out of ports. The ports were a new fault of ours. A client that had asked a standby for the
[members](../replication/member-discovery.md) closed first, and so kept the TIME_WAIT state. It now resets such a connection.

## Options

| Option | Verdict |
|---|---|
| More connections, or a shorter idle timeout | Leaves about 14 packets for each client at the root, and packets are the next limit. Not built. |
| Standbys serve the list too | Three times the capacity, but the list depends on the client's rule and on directory modes, which only an NFS server evaluates. Not built. |
| **One operation without a session, then disconnect** | Built. It also names each group's servers once, instead of once for each volume. |

## Results

Seconds from the scheduled start to the volume's answer, as ranges over eight client machines. The versions alternated.

| Run | With a session: p50 | p99 | Without: p50 | p99 |
|---|---|---|---|---|
| 1 | 5.6 to 26; one client failed | 28 to 29 | 0.7 to 1.2 | 1.7 to 2.5 |
| 2 | 3.2 to 24 | 9.2 to 27 | 0.8 to 2.9 | 2.9 to 4.7 |
| 3 | 10 to 21 | 24 to 25 | 2.4 to 5.2 | 7.6 to 8.1 |

The hypervisor took 18 to 55% of the ninth machine. Its p99 was 24 to 28 s with a session, and 8 to 17 s without.

In run 1 the root accepted 11,000 connections a second and received 100,000 packets a second, which is this
network's limit, so the last client cannot start much before 3.5 s. The connection limit is still reached briefly.
We did not find out why run 3 was slower.

The price is a second connection for a program that uses the root group's own files, and one more round trip at the
start of a client of a group without volumes.
