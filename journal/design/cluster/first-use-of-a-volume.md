# A clerk's first use of a volume

## Problem

In the tenfold close, clerks who used all volumes had a p99 of 580 ms, against 39 to 100 ms for clerks on
one ([ten-times-close.md](../../measurements/ten-times-close.md)). Counting showed why: a client leaves the root group after
a second, so each new volume cost a new session with the root, a failed OPEN, a referral lookup, and a new
session with the volume's group. That is 15 round trips, 8 of them with the root, for 4,000 clerks at once.

## Options

| Option | Verdict |
|---|---|
| Stay connected to the root | 36,000 connections to one server, which is why clients leave it. |
| Connect every client to every group at start | 300,000 idle connections, nearly all from desktops that use one volume. |
| One private operation for the whole session set-up | Would save three of seven round trips, and duplicate the most delicate part of the protocol. Not built. |
| **List all referrals at the first connection** | Built. Takes the root out. |
| **Connect to all groups at the first open in a second one, or by an option** | Built. A program that uses two volumes probably uses more. |

The list lets a client skip the lookups on the way to a volume, so it has only volumes whose parents every
user may search. It can also be days old when it is used, so a client that cannot reach a group for 4 s
fetches it again. Before, a client never learned new addresses at all.

## Result

Round trips of an open, two seconds after the previous one, counted by delaying each `connect` and `send`
by 20 ms. Three alternating runs gave identical counts.

| Volume | First | Second | Third | Fourth | Fourth again |
|---|---|---|---|---|---|
| Version 0.1.0's library | 8 | 15 | 15 | 15 | 1 |
| Now | 7 | 18 | 1 | 1 | 1 |

The 18 overstates: the delay serializes the set-up of three other groups, which runs in parallel on a real
network. With `connects_to_all_groups` those set-ups happen at the start, and the load generator's clerks
now use it.

A close at a tenth of the size over five volumes on loopback could not show the gain: the machine was
overloaded by other work, and the p99 ranged from 6 to 29 ms without any order among the variants.
